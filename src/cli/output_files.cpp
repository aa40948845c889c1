#include "cli/output_files.h"

#include <unistd.h>
#include <csignal>
#include <mutex>

#include "cli/print_result.h"
#include "cli/spooled_parts.h"
#include "raster/publishing/output_names.h"
#include "raster/vector/layer_writer.h"
#include "table/csv_rows.h"

namespace patchcensus {
namespace {

// Each thread holds this much of a raster before it writes.
constexpr size_t raster_part_bytes = 256 << 10;

struct LockedFile {
  explicit LockedFile(OutputFile opened) : file(std::move(opened)) {}

  std::mutex mutex;
  OutputFile file;
  std::vector<OutputPart> parts;  // In the file's order.
};

}  // namespace

TableFormat table_format_of(const std::string& path) {
  const std::string extension = extension_of(path);
  if (extension == ".parquet") return TableFormat::parquet;
  const bool is_csv = is_stream(path) || extension.empty() || extension == ".csv";
  return is_csv ? TableFormat::csv : TableFormat::layer;
}

Result<> check_raster_path(const std::string& path) {
  const std::string extension = extension_of(path);
  if (extension == ".tif" || extension == ".tiff") return {};
  return fail(Problem::bad_input, "That map is a GeoTIFF; end the name {} with .tif.", path);
}

Result<> print_after_outputs(const ResultDocument& result, const std::string& format,
                             const std::vector<std::string>& outputs) {
  if (std::ranges::any_of(outputs, is_stdout)) {
    dup2(STDERR_FILENO, STDOUT_FILENO);
    std::signal(SIGPIPE, SIG_IGN);  // Trouble with stderr changes no outcome.
    std::ignore = print_result(result, format);
    return {};
  }
  auto outcome = print_result(result, format);
  if (outcome || std::ranges::all_of(outputs, is_stream)) return outcome;
  return fail(Problem::failed, "{} The job's files were written.", outcome.error().message);
}

Result<Destination> OutputFiles::add(const std::string& path, const OutputForm& form,
                                     const MapInfo& map) {
  const auto* schema = std::get_if<TableSchema>(&form);
  if (!schema) return add_raster(path, std::get<RasterLayout>(form), map);
  const TableFormat format = table_format_of(path);
  if (format == TableFormat::parquet) return add_parquet(path, *schema, map);
  return format == TableFormat::csv ? add_csv(path, *schema) : add_layer(path, *schema, map);
}

Result<Destination> OutputFiles::add_raster(const std::string& path, const RasterLayout& layout,
                                            const MapInfo& map) {
  TRY(check_raster_path(path));
  TRY_ASSIGN(const StagedOutput* output, publication_.add(path));
  TRY_ASSIGN(const std::shared_ptr<SpooledParts> spool, SpooledParts::beside(*output));
  finishers_.emplace_back([spool, output, layout, &map]() -> Result<> {
    TRY_ASSIGN(const TiffFrame frame, tiff_frame(layout, map, spool->parts()));
    TRY_ASSIGN(OutputFile file, OutputFile::staged(*output));
    TRY(file.write(frame.opening));
    for (const size_t part : frame.order) TRY(spool->move_to(file, part));
    return file.close();
  });
  const auto put = [spool](OutputPart& part, std::string_view bytes) {
    return spool->add(part, bytes);
  };
  return Destination{.form = layout, .put = put, .raster_part_bytes = raster_part_bytes};
}

Result<Destination> OutputFiles::add_parquet(const std::string& path, const TableSchema& schema,
                                             const MapInfo& map) {
  TRY_ASSIGN(auto file, OutputFile::staged_or_stream(path, publication_));
  TRY(file.write(parquet_magic));
  const auto shared = std::make_shared<LockedFile>(std::move(file));
  finishers_.emplace_back([shared, schema, &map]() -> Result<> {
    TRY_ASSIGN(const std::string footer, parquet_footer(schema, map, shared->parts));
    TRY(shared->file.write(footer));
    return shared->file.close();
  });
  const auto put = [shared](OutputPart& part, std::string_view bytes) {
    const std::lock_guard lock(shared->mutex);
    shared->parts.push_back(part);
    return shared->file.write(bytes);
  };
  return Destination{.form = schema, .put = put};
}

Result<Destination> OutputFiles::add_csv(const std::string& path, const TableSchema& schema) {
  TRY_ASSIGN(auto file, OutputFile::staged_or_stream(path, publication_));
  TRY(file.write(csv_header(schema)));
  const auto shared = std::make_shared<LockedFile>(std::move(file));
  finishers_.emplace_back([shared] { return shared->file.close(); });
  const auto rows = [shared](const TableBatch& batch) {
    thread_local std::string csv;
    csv.clear();
    append_csv(batch, csv);
    const std::lock_guard lock(shared->mutex);
    return shared->file.write(csv);
  };
  return Destination{.form = schema, .rows = rows};
}

Result<Destination> OutputFiles::add_layer(const std::string& path, const TableSchema& schema,
                                           const MapInfo& map) {
  TRY_ASSIGN(const StagedOutput* output, publication_.add(path));
  TRY_ASSIGN(const std::shared_ptr<LayerWriter> writer, LayerWriter::create(*output, map, schema));
  finishers_.emplace_back([writer] { return writer->finish(); });
  const auto rows = [writer, mutex = std::make_shared<std::mutex>()](const TableBatch& batch) {
    const std::lock_guard lock(*mutex);
    return writer->write(batch);
  };
  return Destination{.form = schema, .rows = rows};
}

Result<> OutputFiles::finish() {
  for (const auto& finish_one : finishers_) TRY(finish_one());
  return {};
}

}  // namespace patchcensus
