#include "graph/sections.h"

namespace patchcensus {
namespace {

Result<> compare(uint64_t checksum, uint64_t expected) {
  if (checksum == expected) return {};
  return fail(Problem::damaged, "does not match its checksum");
}

}  // namespace

Result<std::string> read_directory(const ReadAt& read_at, const GraphEntry& entry) {
  std::string sealed(entry.directory_bytes, '\0');
  TRY(read_stretch(read_at, 0, sealed));
  TRY(compare(seal_of(sealed), entry.checksum));
  return sealed;
}

Result<> read_stretch(const ReadAt& read_at, uint64_t offset, std::span<char> into) {
  if (read_at(offset, into)) return {};
  return fail(Problem::damaged, "is cut short");
}

Result<> check_section(const Section& section, std::string_view bytes) {
  return compare(checksum(bytes), section.checksum);
}

}  // namespace patchcensus
