"""The files that lead clients to the sites are deleted while the cluster is up."""

import shutil

import pytest
from rigs.cluster.restarts import RestartedLab
from rigs.cluster.rig import HANG_TIMEOUT

from swapchain.client import connect


@pytest.mark.parametrize("count", [1, 3], ids=["one machine", "three machines"])
def test_deleted_addresses_come_back(request, tmp_path, count):
    cluster = RestartedLab(tmp_path)
    request.addfinalizer(cluster.dismantle)
    cluster.begin(count)
    for folder in list(cluster.out.glob("**/gateways")):
        shutil.rmtree(folder)
    for folder in (cluster.out, *cluster.out.glob("host-*")):
        with connect(folder, "a", timeout_s=HANG_TIMEOUT, reconnect_s=HANG_TIMEOUT):
            pass
    assert cluster.known() == cluster.told
    assert {path.stat().st_mode & 0o777 for path in cluster.out.glob("**/gateways/*.json")} == {0o600}
