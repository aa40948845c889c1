#include "cli/patch_file.h"

#include <cstring>
#include <fstream>
#include <mutex>
#include <optional>

#include "census/patch_table.h"
#include "raster/patch_point_writer.h"
#include "raster/staged_output.h"

namespace patchcensus {
namespace {

namespace fs = std::filesystem;

class CsvFile final : public PatchFile {
 public:
  CsvFile(std::string path, std::optional<StagedOutput> staged, TableForm form)
      : path_(std::move(path)),
        staged_(std::move(staged)),
        form_(form),
        file_(staged_ ? staged_->path() : path_, std::ios::binary) {
    file_ << patch_csv_header(form);
  }

  Result<> write(std::span<const Patch> patches, const std::string& region) override {
    thread_local std::string csv;
    csv.clear();
    append_patch_csv(patches, form_, csv, region);
    const std::lock_guard lock(mutex_);
    file_ << csv;
    return state();
  }

  Result<> finish() override {
    file_.close();
    TRY(state());
    return staged_ ? staged_->publish() : Result<>();
  }

 private:
  Result<> state() {
    if (!file_.fail()) return {};
    if (cause_ == 0) cause_ = errno;
    return fail(Problem::bad_input, "{} cannot be written ({}); make room or choose another place.",
                path_, std::strerror(cause_));
  }

  std::string path_;
  std::optional<StagedOutput> staged_;
  TableForm form_;
  std::mutex mutex_;
  std::ofstream file_;
  int cause_ = 0;
};

class PointFile final : public PatchFile {
 public:
  PointFile(std::unique_ptr<PatchPointWriter> writer, TableForm form)
      : writer_(std::move(writer)), form_(form) {}

  Result<> write(std::span<const Patch> patches, const std::string& region) override {
    std::string csv;
    append_patch_csv(patches, form_, csv, region);
    const std::lock_guard lock(mutex_);
    return writer_->write(csv);
  }
  Result<> finish() override { return writer_->finish(); }

 private:
  std::mutex mutex_;
  std::unique_ptr<PatchPointWriter> writer_;
  TableForm form_;
};

}  // namespace

Result<std::unique_ptr<PatchFile>> PatchFile::create(const std::string& path, const MapInfo& map,
                                                     const TableForm& form) {
  if (is_stream(path)) {
    return std::make_unique<CsvFile>(path, std::nullopt, form);
  }
  if (names_csv(path)) {
    TRY_ASSIGN(auto staged, StagedOutput::create(path));
    return std::make_unique<CsvFile>(path, std::move(staged), form);
  }
  TRY_ASSIGN(auto writer, PatchPointWriter::create(path, map));
  TRY(writer->write(patch_csv_header(form)));
  return std::make_unique<PointFile>(std::move(writer), form);
}

bool is_stream(const std::string& path) {
  std::error_code ignored;
  // These may lead to a plain file, which the shell has opened already.
  const bool is_descriptor = path.starts_with("/dev/std") || path.starts_with("/dev/fd/");
  return is_descriptor || fs::is_other(path, ignored);
}

bool names_csv(const std::string& path) {
  const fs::path extension = fs::path(path).extension();
  return extension.empty() || extension == ".csv" || extension == ".CSV";
}

Result<> check_not_overwriting(const std::string& path, bool overwrite) {
  std::error_code ignored;
  if (overwrite || !fs::is_regular_file(path, ignored) || fs::is_empty(path, ignored)) return {};
  return fail(Problem::bad_input, "{} exists; choose another name, or pass --overwrite.", path);
}

}  // namespace patchcensus
