// A file that a command writes for its user.
#pragma once

#include <fstream>
#include <optional>
#include <string>

#include "raster/staged_output.h"

namespace patchcensus {

// For one thread at a time. Whatever goes wrong is Problem::bad_input, as the user can mend it.
class OutputFile {
 public:
  // Nothing appears at `path` until finish() succeeds.
  [[nodiscard]] static Result<OutputFile> staged(const std::string& path);

  // The same, except that a pipe or a device gets the bytes as they come.
  [[nodiscard]] static Result<OutputFile> staged_or_stream(const std::string& path);

  [[nodiscard]] Result<> write(std::string_view bytes);

  [[nodiscard]] Result<> finish();
  [[nodiscard]] const std::string& path() const { return path_; }

 private:
  OutputFile(std::string path, std::optional<StagedOutput> staged);
  Result<> state();

  std::string path_;
  std::optional<StagedOutput> staged_;
  std::ofstream file_;
  int first_errno_ = 0;
};

// A pipe or a device.
[[nodiscard]] bool is_stream(const std::string& path);

// Fails if writing to `path` would destroy something, unless the user has allowed that.
[[nodiscard]] Result<> check_not_overwriting(const std::string& path, bool overwrite);

// However each is spelt, and whether or not it exists yet.
[[nodiscard]] bool are_one_file(const std::string& first, const std::string& second);
[[nodiscard]] bool lies_in(const std::string& path, const std::string& folder);

}  // namespace patchcensus
