"""Runs a researcher's own functions: a policy, a routing rule or an order. Their mistakes are contained and counted."""
