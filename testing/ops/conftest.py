import pytest
from cluster import Cluster


@pytest.fixture
def cluster(request, tmp_path):
    """A test can give it arguments by parametrizing it indirectly."""
    with Cluster(tmp_path, secure=False, **getattr(request, "param", {})) as running:
        yield running
