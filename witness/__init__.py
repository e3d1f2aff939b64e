"""Checks swapchain's promises from outside. It knows the manual and imports nothing from the package."""
