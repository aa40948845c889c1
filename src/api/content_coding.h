// Compresses a long answer on its way to the client, as HTTP's Content-Encoding.
//
// The text is cut into pieces that are compressed side by side and sent one after another. For zstd
// each piece is a frame. Several clients stop after a gzip stream's first member, so there all
// pieces are blocks of one member, each ending on a whole byte (journal/regions-in-a-second.md).
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

namespace patchcensus {

enum class Coding { identity, gzip, zstd };

// The quickest of those that the header Accept-Encoding names and does not rule out.
[[nodiscard]] Coding choose_coding(std::string_view accept_encoding);

[[nodiscard]] std::string name_of(Coding coding);

// The answer is opening(), then each part encoded, then closing().
class ContentEncoder {
 public:
  ContentEncoder(Coding coding, size_t parts) : coding_(coding), checks_(parts) {}

  [[nodiscard]] std::string opening() const;

  // Different parts may be encoded at the same time.
  [[nodiscard]] std::string encode(size_t part, std::string text);

  // Requires: every part has been encoded.
  [[nodiscard]] std::string closing() const;

 private:
  // What the end of a gzip stream says of the text.
  struct Check {
    uint64_t crc = 0;
    uint64_t text_bytes = 0;
  };

  [[nodiscard]] static Check joined(const std::vector<Check>& checks);

  Coding coding_;
  std::vector<Check> checks_;  // Of each part.
};

}  // namespace patchcensus
