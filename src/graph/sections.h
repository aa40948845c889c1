// How a pack's graph is stored, and its chips too:  sealed directory | section | section | ...
//
// A pack's index holds the directory's checksum, and the directory those of the sections. So a job
// can read only the sections that it needs, and still check every byte that it reads.
#pragma once

#include <functional>
#include <span>
#include <string>

#include "base/bytes.h"

namespace patchcensus {

struct Section {
  uint64_t offset = 0;
  uint64_t size_bytes = 0;
  uint64_t checksum = 0;
};

// What the index knows of such an object.
struct GraphEntry {
  uint64_t checksum = 0;  // The last eight bytes of the directory.
  uint64_t directory_bytes = 0;
  uint64_t size_bytes = 0;
};

struct EncodedGraph {
  std::string bytes;
  uint64_t directory_bytes = 0;

  [[nodiscard]] GraphEntry entry() const {
    return {seal_of(std::string_view(bytes).substr(0, directory_bytes)), directory_bytes,
            bytes.size()};
  }
};

// Fills `into` from the stored object, and says whether it could.
using ReadAt = std::function<bool(uint64_t offset, std::span<char> into)>;

// These fail with a phrase that can follow the object's name. The directory is still to be
// unsealed.
[[nodiscard]] Result<std::string> read_directory(const ReadAt& read_at, const GraphEntry& entry);
[[nodiscard]] Result<> read_stretch(const ReadAt& read_at, uint64_t offset, std::span<char> into);
[[nodiscard]] Result<> check_section(const Section& section, std::string_view bytes);

}  // namespace patchcensus
