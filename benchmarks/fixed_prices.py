"""Prints a value for FIXED_PRICES: the ceiling's shadow prices, scaled so that the dearest is the second argument."""

import sys

from swapchain.capacity.ceiling import ceiling
from swapchain.capacity.demand import streams
from swapchain.planning.network import Network
from swapchain.planning.planner import Planner
from swapchain.scenario.load import load_scenario

planner = Planner(Network(load_scenario(sys.argv[1])))
shadow = ceiling(planner, streams(planner)).worth * planner.network.memories
print(",".join(f"{price:.2f}" for price in abs(shadow) * float(sys.argv[2]) / shadow.max()))
