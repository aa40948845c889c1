// An output that appears whole or not at all, even in a format of several files.
//
// It is written under its own name inside a hidden folder beside its destination. Publishing moves
// the side files out first and the file that was asked for last.
#pragma once

#include <filesystem>
#include <memory>
#include <string>
#include <vector>

#include "base/result.h"

namespace patchcensus {

class StagedOutput {
 public:
  [[nodiscard]] static Result<StagedOutput> create(const std::filesystem::path& destination);

  // Where to write.
  [[nodiscard]] std::string path() const { return *folder_ / destination_.filename(); }

  [[nodiscard]] const std::filesystem::path& destination() const { return destination_; }

  // Replaces any files of the same names.
  [[nodiscard]] Result<> publish() const;

  [[nodiscard]] tl::unexpected<Error> cannot_write(const std::string& reason) const;

 private:
  struct RemoveFolder {
    void operator()(const std::filesystem::path* folder) const;
  };

  std::filesystem::path destination_;
  std::unique_ptr<const std::filesystem::path, RemoveFolder> folder_;
};

// Fails if publishing one of `outputs` would replace the file `input`, however each is spelt.
[[nodiscard]] Result<> check_not_replaced(const std::string& input,
                                          const std::vector<std::string>& outputs);

// Removes the statistics, overviews and mask that GDAL kept beside an old file of this name, and
// would lay over a new one.
void remove_sidecars(const std::filesystem::path& file);

}  // namespace patchcensus
