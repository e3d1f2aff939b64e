"""What an endpoint knows of the network's state: broken links and prices."""
