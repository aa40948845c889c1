#include "cli/patch_file.h"

#include <mutex>

#include "census/patch_table.h"
#include "cli/output_file.h"
#include "raster/patch_point_writer.h"

namespace patchcensus {
namespace {

class CsvFile final : public PatchFile {
 public:
  CsvFile(OutputFile file, TableForm form) : file_(std::move(file)), form_(form) {}

  Result<> write(std::span<const Patch> patches, const std::string& region) override {
    thread_local std::string csv;
    csv.clear();
    append_patch_csv(patches, form_, csv, region);
    const std::lock_guard lock(mutex_);
    return file_.write(csv);
  }
  Result<> finish() override { return file_.finish(); }

 private:
  std::mutex mutex_;
  OutputFile file_;
  TableForm form_;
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
  if (takes_csv(path)) {
    TRY_ASSIGN(auto file, OutputFile::staged_or_stream(path));
    TRY(file.write(patch_csv_header(form)));
    return std::make_unique<CsvFile>(std::move(file), form);
  }
  TRY_ASSIGN(auto writer, PatchPointWriter::create(path, map));
  TRY(writer->write(patch_csv_header(form)));
  return std::make_unique<PointFile>(std::move(writer), form);
}

bool takes_csv(const std::string& path) {
  const auto extension = std::filesystem::path(path).extension();
  return is_stream(path) || extension.empty() || extension == ".csv" || extension == ".CSV";
}

}  // namespace patchcensus
