#include "cli/stream_progress.h"

#include <fmt/format.h>
#include <unistd.h>
#include <zlib.h>
#include <algorithm>
#include <cinttypes>
#include <cstdio>
#include <cstdlib>
#include <deque>

namespace patchcensus {
namespace {

std::deque<StreamProgress> streams;

std::string variable_of(size_t stream) {
  return fmt::format("PATCHCENSUS_SENT_{}", stream);
}

}  // namespace

void StreamProgress::Sum::add(std::string_view more) {
  if (more.empty()) return;
  bytes += more.size();
  crc = crc32_z(crc, reinterpret_cast<const Bytef*>(more.data()), more.size());
}

StreamProgress& StreamProgress::of_next_stream(int descriptor) {
  const char* before = std::getenv(variable_of(streams.size()).c_str());
  StreamProgress& stream = streams.emplace_back();
  if (before != nullptr) {
    std::sscanf(before, "%" SCNu64 " %" SCNu64, &stream.sent_before_.bytes,
                &stream.sent_before_.crc);
  }
  stream.spare_descriptor_ = dup(descriptor);
  return stream;
}

bool StreamProgress::hand_on_all() {
  for (size_t i = 0; i < streams.size(); ++i) {
    if (streams[i].has_ended_) return false;
    const Sum sent =
        std::ranges::max(streams[i].sent_before_, streams[i].written_, {}, &Sum::bytes);
    setenv(variable_of(i).c_str(), fmt::format("{} {}", sent.bytes, sent.crc).c_str(), 1);
  }
  return true;
}

std::optional<std::string_view> StreamProgress::new_part_of(std::string_view bytes) {
  if (written_.bytes < sent_before_.bytes) {
    const std::string_view repeated = bytes.substr(0, sent_before_.bytes - written_.bytes);
    written_.add(repeated);
    bytes.remove_prefix(repeated.size());
    has_ended_ = written_.bytes == sent_before_.bytes && written_ != sent_before_;
  }
  if (has_ended_) return std::nullopt;
  written_.add(bytes);
  return bytes;
}

bool StreamProgress::end() {
  has_ended_ = true;
  close(spare_descriptor_);
  return written_.bytes >= sent_before_.bytes;
}

}  // namespace patchcensus
