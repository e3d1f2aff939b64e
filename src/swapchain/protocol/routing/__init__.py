"""What an endpoint knows of the network's state: broken links, second routes and prices."""
