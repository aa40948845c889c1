#include "net/system_ca_file.h"

#include <unistd.h>
#include <cstdlib>
#include <initializer_list>

namespace patchcensus {
namespace {

const char* find_ca_file() {
  if (const char* chosen = std::getenv("SSL_CERT_FILE"); chosen != nullptr && *chosen != '\0') {
    return chosen;
  }
  for (const char* file : {"/etc/ssl/certs/ca-certificates.crt",  // Debian, Ubuntu and Arch.
                           "/etc/pki/tls/certs/ca-bundle.crt",    // Red Hat.
                           "/etc/pki/ca-trust/extracted/pem/tls-ca-bundle.pem",  // Fedora.
                           "/etc/ssl/ca-bundle.pem"}) {                          // SUSE.
    if (access(file, R_OK) == 0) return file;
  }
  return nullptr;
}

}  // namespace

const char* system_ca_file() {
  static const char* const file = find_ca_file();
  return file;
}

}  // namespace patchcensus
