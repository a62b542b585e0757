import subprocess

import pytest
from cluster import BUILD, Cluster


class Monitored(Cluster):
    def http(self, node):
        return f"127.0.0.1:{self.ports[node] + 2}"

    def cut_power(self, nodes):
        for node in nodes:
            self.nodes[node].kill()
            self.nodes[node].wait()

    def restore_power(self, nodes):
        for node in nodes:
            self.nodes[node] = subprocess.Popen([BUILD / "pawl", "node", "--dir", self.dir / f"node-{node}"])


@pytest.fixture
def cluster(request, tmp_path):
    """A test can give it arguments by parametrizing it indirectly."""
    with Monitored(tmp_path, secure=False, **getattr(request, "param", {})) as running:
        yield running
