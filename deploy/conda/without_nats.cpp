// Takes the place of src/engine/nats_connection.cpp where there is no libnats.
#include "engine/nats_connection.h"

namespace patchcensus {

Result<std::unique_ptr<NatsDialer>> make_nats_dialer(const NatsSettings& /*settings*/,
                                                     const std::string& /*url*/) {
  return fail(Problem::bad_input,
              "This build can use a cluster, but cannot be one of its nodes; for that, install the "
              "wheel or the Debian package.");
}

}  // namespace patchcensus
