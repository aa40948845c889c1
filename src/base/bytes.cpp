#include "base/bytes.h"

#include <xxhash.h>
#if defined(__x86_64__) && __has_include(<xxh_x86dispatch.h>)
#include <xxh_x86dispatch.h>  // The same checksum, from the widest vectors there are.
#endif

#include "base/seal_in_place.h"

namespace patchcensus {

uint64_t checksum(std::string_view bytes) {
  return XXH3_64bits(bytes.data(), bytes.size());
}

std::string seal(FormatTag tag, std::string_view body) {
  std::string sealed;
  sealed.reserve(tag.size() + body.size() + sizeof(uint64_t));
  sealed.append(tag).append(body);
  return seal_in_place(std::move(sealed));
}

bool is_intact(std::string_view sealed) {
  return sealed.size() >= sizeof(uint64_t) &&
         checksum(sealed.substr(0, sealed.size() - sizeof(uint64_t))) == seal_of(sealed);
}

Result<std::string_view> unseal(FormatTag tag, std::string_view sealed) {
  if (!is_intact(sealed)) return fail(Problem::damaged, "does not match its checksum");
  return body_of(tag, sealed);
}

Result<std::string_view> body_of(FormatTag tag, std::string_view sealed) {
  if (sealed.size() < tag.size() + sizeof(uint64_t) || !sealed.starts_with(tag)) {
    constexpr size_t version_digits = 3;
    if (!sealed.starts_with(tag) && sealed.starts_with(tag.substr(0, tag.size() - version_digits)))
      return fail(Problem::damaged, "was written by another release of patchcensus");
    return fail(Problem::damaged, "is not in the format {}", tag);
  }
  return sealed.substr(tag.size(), sealed.size() - tag.size() - sizeof(uint64_t));
}

}  // namespace patchcensus
