"""Which services a host has."""

from swapchain.cluster.config import HostConfig
from swapchain.cluster.services.learnt_service import LearntService
from swapchain.cluster.services.roster_service import RosterService
from swapchain.cluster.services.service import Service


def kinds_of_service(config: HostConfig) -> list[type[Service]]:
    """They are imported here, so that a host loads only those that it needs."""
    kinds: list[type[Service]] = [RosterService, LearntService]
    if len(config.machines) > 1:
        from swapchain.cluster.services.census_service import CensusService

        kinds.append(CensusService)
    if len(config.machines) > 1 and not config.rewinds:
        from swapchain.cluster.services.copy_service import CopyService
        from swapchain.cluster.services.slowness_service import SlownessService
        from swapchain.cluster.services.trace_service import TraceService

        kinds += [CopyService, SlownessService, TraceService]
    if config.options.stay_up:
        from swapchain.cluster.services.access_service import AccessService
        from swapchain.cluster.services.export_service import ExportService

        kinds += [AccessService, ExportService]
    if config.options.stay_up and not config.alone:
        from swapchain.cluster.services.tunnel_service import TunnelService

        kinds.append(TunnelService)
    if config.listen:
        from swapchain.cluster.services.listen_service import ListenService

        kinds.append(ListenService)
    return kinds
