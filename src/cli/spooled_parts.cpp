#include "cli/spooled_parts.h"

#include <fcntl.h>
#include <unistd.h>
#include <cstring>

namespace patchcensus {

Result<std::shared_ptr<SpooledParts>> SpooledParts::beside(const StagedOutput& output) {
  auto spool = std::make_shared<SpooledParts>(output);
  if (spool->descriptor_ < 0) return output.cannot_write(std::strerror(errno));
  return spool;
}

SpooledParts::SpooledParts(const StagedOutput& output)
    : output_(output),
      descriptor_(open(output.scratch("parts").c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600)) {}

SpooledParts::~SpooledParts() {
  if (descriptor_ >= 0) close(descriptor_);
}

Result<> SpooledParts::add(const OutputPart& part, std::string_view bytes) {
  const std::lock_guard lock(mutex_);
  parts_.push_back(part);
  offsets_.push_back(offsets_.back() + static_cast<off_t>(bytes.size()));
  while (!bytes.empty()) {
    const ssize_t written = ::write(descriptor_, bytes.data(), bytes.size());
    if (written < 0) return output_.cannot_write(std::strerror(errno));
    bytes.remove_prefix(written);
  }
  return {};
}

Result<> SpooledParts::move_to(OutputFile& file, size_t part) {
  const off_t size = offsets_[part + 1] - offsets_[part];
  buffer_.resize(size);
  if (pread(descriptor_, buffer_.data(), size, offsets_[part]) != size) {
    return output_.cannot_write("what was written could not be read back");
  }
  fallocate(descriptor_, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, offsets_[part], size);
  return file.write(buffer_);
}

}  // namespace patchcensus
