#include "cli/output_file.h"

#include <cstring>

namespace patchcensus {
namespace {

namespace fs = std::filesystem;

fs::path resolved(const std::string& path) {
  std::error_code cause;
  const fs::path whole = fs::weakly_canonical(fs::absolute(path, cause), cause);
  return cause ? fs::path(path) : whole;
}

}  // namespace

Result<OutputFile> OutputFile::staged(const std::string& path) {
  TRY_ASSIGN(auto staged, StagedOutput::create(path));
  return OutputFile(path, std::move(staged));
}

Result<OutputFile> OutputFile::staged_or_stream(const std::string& path) {
  return is_stream(path) ? OutputFile(path, std::nullopt) : staged(path);
}

OutputFile::OutputFile(std::string path, std::optional<StagedOutput> staged)
    : path_(std::move(path)),
      staged_(std::move(staged)),
      file_(staged_ ? staged_->path() : path_, std::ios::binary),
      first_errno_(file_ ? 0 : errno) {}

Result<> OutputFile::write(std::string_view bytes) {
  file_ << bytes;
  return state();
}

Result<> OutputFile::finish() {
  file_.close();
  TRY(state());
  return staged_ ? staged_->publish() : Result<>();
}

Result<> OutputFile::state() {
  if (!file_.fail()) return {};
  if (first_errno_ == 0) first_errno_ = errno;
  return fail(Problem::bad_input, "{} cannot be written ({}); make room or choose another place.",
              path_, std::strerror(first_errno_));
}

bool is_stream(const std::string& path) {
  std::error_code ignored;
  // These may lead to a plain file, which the shell has opened already.
  const bool is_descriptor = path.starts_with("/dev/std") || path.starts_with("/dev/fd/");
  return is_descriptor || fs::is_other(path, ignored);
}

Result<> check_not_overwriting(const std::string& path, bool overwrite) {
  std::error_code ignored;
  if (overwrite || !fs::is_regular_file(path, ignored) || fs::is_empty(path, ignored)) return {};
  return fail(Problem::bad_input, "{} exists; choose another name, or pass --overwrite.", path);
}

bool are_one_file(const std::string& first, const std::string& second) {
  return resolved(first) == resolved(second);
}

bool lies_in(const std::string& path, const std::string& folder) {
  return resolved(path).native().starts_with((resolved(folder) / "").native());
}

}  // namespace patchcensus
