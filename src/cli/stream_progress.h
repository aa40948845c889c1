// Lets a command that is started again go on with a pipe where it left off.
//
// What has gone down a pipe cannot be taken back. But the same job writes the same bytes, so the
// new process leaves out as many as were sent, and compares their checksum.
#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

namespace patchcensus {

class StreamProgress {
 public:
  // For the command's next stream, which has just been opened. It lives as long as the process.
  [[nodiscard]] static StreamProgress& of_next_stream(int descriptor);

  // Puts each stream's progress in the environment. False if one has ended, and so cannot go on.
  [[nodiscard]] static bool hand_on_all();

  // What of `bytes` has not been sent before. Nothing if other bytes were sent in their place.
  [[nodiscard]] std::optional<std::string_view> new_part_of(std::string_view bytes);

  // False if more was sent before than the stream has now.
  [[nodiscard]] bool end();

 private:
  struct Sum {
    uint64_t bytes = 0;
    uint64_t crc = 0;

    void add(std::string_view more);
    bool operator==(const Sum&) const = default;
  };

  Sum sent_before_;
  Sum written_;
  int spare_descriptor_ = -1;  // Or the reader would see the end between the two processes.
  bool has_ended_ = false;
};

}  // namespace patchcensus
