#include "cli/patch_file.h"

#include <deque>

#include "cli/output_file.h"
#include "raster/table_metadata.h"
#include "raster/vector/patch_point_writer.h"
#include "table/csv_rows.h"
#include "table/row_group.h"

namespace patchcensus {
namespace {

class CsvFile final : public PatchFile {
 public:
  CsvFile(OutputFile file, const TableForm& form) : PatchFile(form), file_(std::move(file)) {}

 private:
  TableBatchSink make_sink() override {
    return [this, csv = std::string()](const TableBatch& batch) mutable {
      csv.clear();
      append_csv(batch, csv);
      const std::lock_guard lock(mutex_);
      return file_.write(csv);
    };
  }
  Result<> close() override { return file_.finish(); }

  std::mutex mutex_;
  OutputFile file_;
};

class ParquetFile final : public PatchFile {
 public:
  ParquetFile(OutputFile file, const TableForm& form, TableMetadata metadata)
      : PatchFile(form),
        file_(std::move(file)),
        footer_{.schema = patch_schema(form), .metadata = std::move(metadata)} {}

 private:
  TableBatchSink make_sink() override {
    RowGroupWriter& writer = writers_.emplace_back(footer_.schema, [this](RowGroup group) {
      const std::lock_guard lock(mutex_);
      footer_.groups.push_back(std::move(group.info));
      return file_.write(group.bytes);
    });
    return [&writer](const TableBatch& batch) { return writer.add(batch); };
  }
  Result<> close() override {
    for (RowGroupWriter& writer : writers_) TRY(writer.flush());
    TRY(file_.write(encode_footer(footer_)));
    return file_.finish();
  }

  std::deque<RowGroupWriter> writers_;
  std::mutex mutex_;
  OutputFile file_;
  ParquetFooter footer_;
};

class PointFile final : public PatchFile {
 public:
  PointFile(std::unique_ptr<PatchPointWriter> writer, const TableForm& form)
      : PatchFile(form), writer_(std::move(writer)) {}

 private:
  TableBatchSink make_sink() override {
    return [this](const TableBatch& batch) {
      const std::lock_guard lock(mutex_);
      return writer_->write(batch);
    };
  }
  Result<> close() override { return writer_->finish(); }

  std::mutex mutex_;
  std::unique_ptr<PatchPointWriter> writer_;
};

}  // namespace

TableFormat table_format_of(const std::string& path) {
  std::string extension = std::filesystem::path(path).extension();
  for (char& letter : extension) letter = std::tolower(static_cast<unsigned char>(letter));
  if (extension == ".parquet") return TableFormat::parquet;
  const bool is_csv = is_stream(path) || extension.empty() || extension == ".csv";
  return is_csv ? TableFormat::csv : TableFormat::points;
}

Result<std::unique_ptr<PatchFile>> PatchFile::create(const std::string& path, const MapInfo& map,
                                                     const TableForm& form) {
  const TableFormat format = table_format_of(path);
  if (format == TableFormat::points) {
    TRY_ASSIGN(auto writer, PatchPointWriter::create(path, map, patch_schema(form)));
    return std::make_unique<PointFile>(std::move(writer), form);
  }
  TRY_ASSIGN(auto file, OutputFile::staged_or_stream(path));
  if (format == TableFormat::csv) {
    TRY(file.write(csv_header(patch_schema(form))));
    return std::make_unique<CsvFile>(std::move(file), form);
  }
  TRY_ASSIGN(auto metadata, table_metadata(form));
  TRY(file.write(parquet_magic));
  return std::make_unique<ParquetFile>(std::move(file), form, std::move(metadata));
}

PatchRows& PatchFile::rows_of_this_thread() {
  const std::lock_guard lock(rows_mutex_);
  const auto thread = std::this_thread::get_id();
  if (!rows_.contains(thread)) rows_.try_emplace(thread, form_, make_sink());
  return rows_.at(thread);
}

Result<> PatchFile::finish() {
  for (auto& [thread, rows] : rows_) TRY(rows.flush());
  return close();
}

}  // namespace patchcensus
