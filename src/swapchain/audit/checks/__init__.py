"""What the auditor checks. A check takes rows and adds to the findings; it reads and writes no file."""
