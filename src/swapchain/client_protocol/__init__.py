"""What gateways, proxies and clients share: the messages, where a site listens, and sockets in asyncio."""
