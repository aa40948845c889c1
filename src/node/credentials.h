// Makes a new cluster's secrets.
#pragma once

#include <string>
#include <vector>

#include "node/config.h"

namespace patchcensus {

// From the system's secure source, as twice as many hexadecimal digits.
[[nodiscard]] std::string random_hex(size_t bytes);

// The control nodes share one certificate, good for all of `hosts` and for loopback, as server
// and as client. The authority's key is thrown away, so no other certificate can ever be made.
[[nodiscard]] Result<Credentials> make_credentials(const std::vector<std::string>& hosts);

struct CertificateAndKey {
  std::string certificate;
  std::string key;
};

// A certificate that is its own authority, for the same hosts as `model`. The same arguments always
// give the same bytes, so nodes that share `secret` trust each other with no exchange.
[[nodiscard]] Result<CertificateAndKey> derive_certificate(const std::string& model,
                                                           const std::string& secret);

}  // namespace patchcensus
