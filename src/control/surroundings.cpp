#include "control/surroundings.h"

#include <chrono>

#include "analyses/index_builders.h"
#include "net/random_id.h"

namespace patchcensus {
namespace {

int64_t system_time_ms() {
  const auto since_1970 = std::chrono::system_clock::now().time_since_epoch();
  return std::chrono::duration_cast<std::chrono::milliseconds>(since_1970).count();
}

}  // namespace

std::string Surroundings::random_id() const {
  return fmt::format("{:016x}", random());
}

Surroundings real_surroundings() {
  Surroundings real{system_time_ms, secure_random};
  for (const IndexBuilder& builder : index_builders()) real.index_kinds.emplace(builder.kind);
  return real;
}

}  // namespace patchcensus
