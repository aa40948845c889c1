"""A name may have a link-local IPv6 address beside its others, as nss-myhostname gives for a machine's own."""

import subprocess

import pytest

RESOLVER = """
#define _GNU_SOURCE
#include <dlfcn.h>
#include <netdb.h>
#include <string.h>
int getaddrinfo(const char* name, const char* port, const struct addrinfo* hints, struct addrinfo** found) {
  __typeof__(getaddrinfo)* real = dlsym(RTLD_NEXT, "getaddrinfo");
  if (!name || strcmp(name, "ledger.test")) return real(name, port, hints, found);
  const int error = real("127.0.0.1", port, hints, found);
  if (!error) real(SECOND, port, hints, &(*found)->ai_next);
  return error;
}
"""


@pytest.mark.parametrize("second", [pytest.param("::1", marks=pytest.mark.control), "fe80::1%lo"])
def test_h313_a_name_with_a_link_local_address_is_reached_at_its_other_one(small, tmp_path, monkeypatch, second):
    cluster = small()
    subprocess.run(["cc", "-shared", "-fPIC", f'-DSECOND="{second}"', "-xc", "-", "-o", "resolver.so"], input=RESOLVER, text=True, check=True)
    with monkeypatch.context() as patch:
        for name in "http_proxy", "https_proxy", "HTTPS_PROXY", "all_proxy", "ALL_PROXY":
            patch.delenv(name, raising=False)
        patch.setenv("LD_PRELOAD", str(tmp_path / "resolver.so"))
        cluster.run("maps", servers=[cluster.roster["servers"][0].replace("127.0.0.1", "ledger.test")])
