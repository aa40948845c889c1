// libcurl looks for certificates where the system that built it keeps them. The wheel's copy runs
// on other systems, so we look ourselves.
#pragma once

namespace patchcensus {

// The file that SSL_CERT_FILE names, or else this system's list of trusted authorities, or null.
[[nodiscard]] const char* system_ca_file();

}  // namespace patchcensus
