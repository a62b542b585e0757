import pytest

from cluster import Cluster, Proxy


@pytest.fixture(scope="session")
def insecure(tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("insecure"), secure=False) as cluster:
        yield cluster


@pytest.fixture(scope="session")
def secure(tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("secure"), secure=True) as cluster:
        yield cluster


@pytest.fixture(params=["insecure", "secure"])
def cluster(request):
    return request.getfixturevalue(request.param)


@pytest.fixture(scope="session")
def proxy(secure, tmp_path_factory):
    with Proxy(secure, tmp_path_factory.mktemp("proxy")) as running:
        yield running


@pytest.fixture(params=["insecure", "secure", "proxy"])
def server(request):
    """Each thing that a Redis client can connect to."""
    return request.getfixturevalue(request.param)


@pytest.fixture
def fresh(tmp_path):
    """A secure cluster that no other test uses."""
    with Cluster(tmp_path, secure=True) as cluster:
        yield cluster


@pytest.fixture
def key(request):
    """A key that no other test uses."""
    return f"{{{request.node.name}}}"
