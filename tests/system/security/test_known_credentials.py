"""Open bugs of the credentials. See docs/known-issues.md."""

import ssl
import time

import pytest

from trainline_check.rig.client import Client

CENTURY_S = 100 * 365 * 86400


@pytest.mark.xfail(reason="certificates are valid until the year 9999", raises=AssertionError)
def test_the_certificate_of_the_key_that_every_host_has_expires(tmp_path):
    Client(tmp_path / "hall.toml")("init", "--hosts", "a,b,c")
    context = ssl.create_default_context(cafile=tmp_path / "secrets/node/node.crt")
    (certificate,) = context.get_ca_certs()
    assert ssl.cert_time_to_seconds(certificate["notAfter"]) < time.time() + CENTURY_S
