"""An OpenSSH server of the test's own, on a free port."""

import os
import subprocess

import pytest


@pytest.fixture
def ssh(rig, request):
    """The options that send every machine's ssh to that server. A parameter adds to its config."""
    for name in ("server", "user"):
        subprocess.run(["ssh-keygen", "-q", "-t", "ed25519", "-N", "", "-f", rig.path / name], check=True)
    address, port = rig.write_hosts(3)[0], 7398  # which no other test can take meanwhile
    (rig.path / "sshd_config").write_text(
        f"ListenAddress {address}:{port}\nHostKey {rig.path}/server\nAuthorizedKeysFile {rig.path}/user.pub\n"
        f"StrictModes no\nUsePAM no\nPasswordAuthentication no\nPidFile none\nSetEnv SWAPCHAIN_TEST_RIG={rig.tag}\n"
        + getattr(request, "param", "")
    )
    (rig.path / "known_hosts").write_text(f"[{address}]:{port} {(rig.path / 'server.pub').read_text()}")
    (rig.path / "ssh_config").write_text(
        f"HostName {address}\nPort {port}\nIdentityFile {rig.path}/user\nIdentitiesOnly yes\n"
        f"UserKnownHostsFile {rig.path}/known_hosts\n"
    )
    if os.geteuid() == 0:  # sshd wants it, and only a system that starts sshd itself has made it
        os.makedirs("/run/sshd", exist_ok=True)
    server = subprocess.Popen(
        ["/usr/sbin/sshd", "-D", "-e", "-f", rig.path / "sshd_config"], stderr=subprocess.PIPE
    )
    assert b"listening" in (line := server.stderr.readline()), line
    yield "--hosts", "hosts", "--ssh", f"ssh -F {rig.path}/ssh_config", "--wait", "240", "--out", rig.out
    server.terminate()
    server.wait()
    server.stderr.close()
