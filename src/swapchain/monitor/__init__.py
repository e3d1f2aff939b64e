"""Shows a cluster that is up: to `swapchain status`, to Prometheus and in a browser. All of it only reads."""
