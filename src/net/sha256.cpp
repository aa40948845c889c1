#include "net/sha256.h"

#include <openssl/evp.h>
#include <openssl/sha.h>
#include <array>

#include "base/check.h"

namespace patchcensus {

std::string sha256_of(std::string_view bytes) {
  std::array<unsigned char, SHA256_DIGEST_LENGTH> digest{};
  // Looking it up takes longer than hashing a token.
  static const EVP_MD* const method = EVP_MD_fetch(nullptr, "SHA256", nullptr);
  const int done = EVP_Digest(bytes.data(), bytes.size(), digest.data(), nullptr, method, nullptr);
  CHECK(done == 1, "OpenSSL gave no SHA-256");
  std::string digits(2 * digest.size(), '0');  // fmt would take longer than the hash.
  for (size_t i = 0; i < digits.size(); ++i)
    digits[i] = "0123456789abcdef"[i % 2 == 0 ? digest[i / 2] >> 4 : digest[i / 2] & 15];
  return digits;
}

}  // namespace patchcensus
