"""I/O errors on demand, and requests to a cluster whose disk fails."""

from rigs.cluster.rig import until

from swapchain.client import Delivered, Refusal

_FAIL = """
import errno, os

def failing(name, real):
    def call(file, *arguments):
        try:
            with open({control!r}) as control:
                calls, part = control.read().split()
        except FileNotFoundError:
            return real(file, *arguments)
        if name in calls and part in os.readlink(f"/proc/self/fd/{{file}}"):
            os.close(os.open({control!r} + ".met", os.O_CREAT))
            raise OSError(errno.EIO, os.strerror(errno.EIO))
        return real(file, *arguments)
    return call

for name in ("write", "pwrite", "fsync", "fdatasync", "posix_fallocate"):
    setattr(os, name, failing(name, getattr(os, name)))
"""
ALL = "pwrite,fsync,fdatasync,posix_fallocate"


def submit(site, key, pairs):
    """As a client should, it asks again after a refusal that is only for now."""

    def attempt():
        try:
            return site.submit("beech", key, kind="measure", pairs=pairs)
        except Refusal as refusal:
            assert refusal.reason in ("unreachable", "overloaded", "disk_full")

    return until(attempt, "the request is accepted")


def pairs_of(site, request):
    return [event.pair for event in site.follow(request) if isinstance(event, Delivered)]
