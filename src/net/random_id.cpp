#include "net/random_id.h"

#include <openssl/rand.h>

#include "base/check.h"

namespace patchcensus {

uint64_t secure_random() {
  uint64_t value = 0;
  CHECK(RAND_bytes(reinterpret_cast<unsigned char*>(&value), sizeof value) == 1,
        "the system has no random numbers to give");
  return value;
}

std::string new_random_id() {
  return fmt::format("{:016x}", secure_random());
}

}  // namespace patchcensus
