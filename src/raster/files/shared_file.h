// A file or folder that a stranger has named, below a folder that the operator allows.
//
// We go down from the allowed folder one name at a time and follow no symbolic link. After that
// only the descriptor is used, so nobody can swap in a link between our check and GDAL's read.
#pragma once

#include <memory>
#include <string>
#include <string_view>

#include "base/result.h"

namespace patchcensus {

inline constexpr std::string_view file_scheme = "file://";

class SharedFile {
 public:
  // Both are file:// URLs. `url` must name a folder if it ends in a slash, and else a plain file.
  // An error is only a reason, as in source_file.h.
  [[nodiscard]] static Result<std::shared_ptr<const SharedFile>> open(const std::string& url,
                                                                      const std::string& allowed);

  explicit SharedFile(int descriptor) : descriptor_(descriptor) {}
  SharedFile(const SharedFile&) = delete;
  SharedFile& operator=(const SharedFile&) = delete;
  ~SharedFile();

  // Leads to this very file for as long as the object lives.
  [[nodiscard]] std::string path() const { return fmt::format("/proc/self/fd/{}", descriptor_); }

 private:
  int descriptor_;
};

[[nodiscard]] tl::unexpected<Error> link_refused();

}  // namespace patchcensus
