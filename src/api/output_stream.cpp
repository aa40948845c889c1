#include "api/output_stream.h"

#include "api/part_stream.h"
#include "net/byte_range.h"
#include "store/promised.h"
#include "table/csv_rows.h"
#include "table/row_group.h"

namespace patchcensus {
namespace {

// About as much as a row group and its text take at most.
uint64_t memory_for_csv(const TableSchema& schema, const RowGroupInfo& group) {
  constexpr uint64_t memory_per_wkb_byte = 5;  // For two decoded copies, and the text.
  uint64_t bytes = group.size_bytes();
  for (size_t i = 0; i < schema.size(); ++i) {
    bytes += schema[i].type == ColumnType::polygons
                 ? memory_per_wkb_byte * group.chunks[i].uncompressed_bytes
                 : group.rows * (schema[i].type == ColumnType::text ? max_region_name_bytes : 10);
  }
  return bytes;
}

const char* content_type_of(const StoredOutput& output) {
  if (output.kind == OutputKind::table) return "application/vnd.apache.parquet";
  return output.name.ends_with(style_suffix) ? "application/x-qgis-layer-settings" : "image/tiff";
}

// One part lists the sizes of the others, but not their checksums, so all are included.
std::string entity_tag(const std::vector<OutputPart>& parts) {
  Writer checksums;
  for (const OutputPart& part : parts) checksums.fixed(part.checksum);
  return fmt::format("\"{:016x}\"", checksum(checksums.take()));
}

// The bytes of one part that lie within the range.
struct PartSlice {
  OutputPart part;
  ByteRange bytes;
};

// Makes `stream` send that range of the file.
void select_range(Store& store, StoredOutput output, ByteRange range, PartStream& stream) {
  if (range.first < output.head.size()) {
    stream.opening.body = output.head.substr(range.first, range.size());
  }
  std::vector<PartSlice> slices;
  uint64_t end = output.head.size();
  for (OutputPart& part : std::exchange(output.parts, {})) {
    const uint64_t start = std::exchange(end, end + part.size_bytes);
    if (start == end || end <= range.first || start >= range.end) continue;
    stream.memory_bytes.push_back(part.size_bytes);
    slices.push_back({std::move(part),
                      {std::max(start, range.first) - start, std::min(end, range.end) - start}});
  }
  stream.load = [&store, output = std::move(output),
                 slices = std::move(slices)](size_t index) -> Result<std::string> {
    const auto& [part, wanted] = slices[index];
    TRY_ASSIGN(std::string bytes, output.read_part(store, part));
    bytes.resize(wanted.end);
    bytes.erase(0, wanted.first);
    return bytes;
  };
}

// A stream keeps the list of its parts for as long as it lasts.
uint64_t memory_for_list(const StoredOutput& output) {
  return output.parts.size() * sizeof(PartSlice);
}

// It has a row group for each part but the last.
Result<ParquetFooter> read_footer(Store& store, const StoredOutput& table) {
  TRY_ASSIGN(const std::string bytes, table.read_part(store, table.parts.back()));
  auto footer = decode_footer(bytes);
  if (footer && footer->groups.size() + 1 == table.parts.size()) return footer;
  return damaged_object(table.key_of(table.parts.back()), "is not this table's footer",
                        submit_again);
}

}  // namespace

void stream_output(const Call& call, StoredOutput output,
                   std::function<void(const Error&)> refuse) {
  const bool is_table = output.kind == OutputKind::table;
  const uint64_t file_bytes = output.file_bytes();
  const std::string tag = entity_tag(output.parts);
  const RequestHead& head = call.exchange->head();
  const bool may_use_range =
      head.method == "GET" && (head.if_range.empty() || head.if_range == tag);
  const auto asked = may_use_range ? parse_range(head.range, file_bytes) : std::nullopt;
  if (asked && asked->size() == 0) {
    Response refusal = problem_response(
        416, fmt::format("The file has {} bytes; ask for a range within them.", file_bytes));
    refusal.headers["Content-Range"] = fmt::format("bytes */{}", file_bytes);
    return call.exchange->respond(std::move(refusal));
  }
  const ByteRange range = asked.value_or(ByteRange{0, file_bytes});
  PartStream stream{.opening = {asked ? 206 : 200,
                                {{"Content-Type", content_type_of(output)},
                                 {"Content-Length", std::to_string(range.size())},
                                 {"Accept-Ranges", "bytes"},
                                 {"ETag", tag},
                                 {"File-Bytes", std::to_string(file_bytes)}}},
                    .refuse = std::move(refuse)};
  if (is_table) stream.opening.headers["Patch-Count"] = std::to_string(output.count());
  if (asked) {
    stream.opening.headers["Content-Range"] =
        fmt::format("bytes {}-{}/{}", range.first, range.end - 1, file_bytes);
  }
  if (head.method == "HEAD") return call.exchange->respond(std::move(stream.opening));
  if (const auto room = call.reserve(memory_for_list(output)); !room)
    return call.refuse(room.error());
  select_range(call.context().store, std::move(output), range, stream);
  stream_parts(call, std::move(stream));
}

void stream_as_csv(const Call& call, StoredOutput output,
                   std::function<void(const Error&)> refuse) {
  constexpr uint64_t memory_per_footer_byte = 4;
  Store& store = call.context().store;
  const auto room = call.reserve(memory_for_list(output) +
                                 memory_per_footer_byte * output.parts.back().size_bytes);
  if (!room) return call.refuse(room.error());
  auto footer = read_footer(store, output);
  if (!footer) return refuse(footer.error());
  PartStream stream{
      .opening = {200,
                  {{"Content-Type", "text/csv"}, {"Patch-Count", std::to_string(output.count())}},
                  csv_header(footer->schema)},
      .refuse = std::move(refuse)};
  for (const RowGroupInfo& group : footer->groups) {
    stream.memory_bytes.push_back(memory_for_csv(footer->schema, group));
  }
  stream.load = [&store, output = std::move(output), footer = std::move(*footer),
                 only_checking = call.target.query.contains("check")](size_t index) {
    return output.read_part(store, output.parts[index]).and_then([&](const std::string& bytes) {
      return only_checking ? std::string()
                           : row_group_as_csv(footer.schema, footer.groups[index], bytes);
    });
  };
  stream_parts(call, std::move(stream));
}

}  // namespace patchcensus
