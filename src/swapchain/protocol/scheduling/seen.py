"""Requests as a researcher's own `admit` and `queue` see them."""

from swapchain.formats.entries import Request
from swapchain.policies.site_views import SeenRequest
from swapchain.protocol.identities import stamp_of
from swapchain.protocol.job import Job


def seen_request(request: Request, src: str, dst: str, delivered: int) -> SeenRequest:
    return SeenRequest(
        request.id, request.key, src, dst, "measure" if request.measure else "keep", request.pairs, delivered,
        request.priority, stamp_of(request.id), request.deadline,
    )  # fmt: skip


def seen_job(job: Job, names: list[str], me: int) -> SeenRequest:
    here, there = names[me], names[job.peer]
    src, dst = (here, there) if job.mine else (there, here)
    return seen_request(job.request, src, dst, job.delivered)
