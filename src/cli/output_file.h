// A file that a command writes for its user.
#pragma once

#include <cstdio>
#include <memory>
#include <string>

#include "cli/stream_progress.h"
#include "raster/publishing/publication.h"

namespace patchcensus {

// For one thread at a time. Whatever goes wrong is Problem::bad_input, as the user can mend it.
class OutputFile {
 public:
  [[nodiscard]] static Result<OutputFile> staged(const StagedOutput& output);

  // It gets the bytes as they come. Requires: is_stream(path).
  [[nodiscard]] static Result<OutputFile> stream(const std::string& path);

  // A file that is no stream is added to `publication`.
  [[nodiscard]] static Result<OutputFile> staged_or_stream(const std::string& path,
                                                           Publication& publication);

  [[nodiscard]] Result<> write(std::string_view bytes);
  [[nodiscard]] Result<> close();

 private:
  struct Close {
    void operator()(FILE* file) const { std::fclose(file); }
  };

  explicit OutputFile(std::string path) : path_(std::move(path)) {}

  // Takes over `descriptor`. If that is negative, errno says why.
  [[nodiscard]] static Result<OutputFile> on(int descriptor, const std::string& path);
  [[nodiscard]] Result<> check(bool has_worked);
  [[nodiscard]] Result<> cannot_go_on() const;

  std::string path_;
  std::unique_ptr<FILE, Close> file_;
  int first_errno_ = 0;
  StreamProgress* progress_ = nullptr;  // Only for a stream.
};

// A pipe, a device, or a name such as /dev/stdout for whatever the shell has opened already.
[[nodiscard]] bool is_stream(const std::string& path);

// Whether it is a stream whose bytes would mix with what the program prints.
[[nodiscard]] bool is_stdout(const std::string& path);

// However each is spelt, and whether or not it exists yet.
[[nodiscard]] bool are_one_file(const std::string& first, const std::string& second);
[[nodiscard]] bool lies_in(const std::string& path, const std::string& folder);

}  // namespace patchcensus
