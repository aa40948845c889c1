#include "api/table_stream.h"

#include "api/part_stream.h"
#include "net/byte_range.h"
#include "table/csv_rows.h"
#include "table/row_group.h"

namespace patchcensus {
namespace {

// About as much as a row's text takes at most.
uint64_t csv_bytes_per_row(const TableSchema& schema) {
  uint64_t bytes = 0;
  for (const TableColumn& column : schema) {
    bytes += column.type == ColumnType::text ? max_region_name_bytes : 10;
  }
  return bytes;
}

std::string patch_count(const std::vector<TablePart>& parts) {
  uint64_t rows = 0;
  for (const TablePart& part : parts) rows += part.group.rows;
  return std::to_string(rows);
}

// The footer lists every part's size and statistics, but not its checksum, so all are included.
std::string entity_tag(const std::vector<TablePart>& parts) {
  Writer checksums;
  for (const TablePart& part : parts) checksums.fixed(part.checksum);
  return fmt::format("\"{:016x}\"", checksum(checksums.take()));
}

// The bytes of one part that lie within the range.
struct PartSlice {
  TablePart part;
  ByteRange bytes;
};

// Makes `stream` send that range of the file.
void select_range(Store& store, std::vector<TablePart> parts, ByteRange range, PartStream& stream) {
  if (range.first < parquet_magic.size()) {
    stream.opening.body = parquet_magic.substr(range.first, range.size());
  }
  std::vector<PartSlice> slices;
  uint64_t end = parquet_magic.size();
  for (TablePart& part : parts) {
    const uint64_t start = std::exchange(end, end + part.size_bytes);
    if (end <= range.first || start >= range.end) continue;
    stream.memory_bytes.push_back(part.size_bytes);
    slices.push_back({std::move(part),
                      {std::max(start, range.first) - start, std::min(end, range.end) - start}});
  }
  stream.load = [&store, slices = std::move(slices)](size_t index) -> Result<std::string> {
    const auto& [part, wanted] = slices[index];
    TRY_ASSIGN(std::string bytes, read_table_part(store, part));
    bytes.resize(wanted.end);
    bytes.erase(0, wanted.first);
    return bytes;
  };
}

// A stream keeps the list of its parts for as long as it lasts.
uint64_t memory_for_list(const std::vector<TablePart>& parts) {
  return parts.size() * (sizeof(PartSlice) + parts.back().key.size());
}

}  // namespace

void stream_parquet_table(const Call& call, std::vector<TablePart> parts,
                          std::function<void(const Error&)> refuse) {
  uint64_t file_bytes = parquet_magic.size();
  for (const TablePart& part : parts) file_bytes += part.size_bytes;
  const std::string tag = entity_tag(parts);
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
                                {{"Content-Type", "application/vnd.apache.parquet"},
                                 {"Content-Length", std::to_string(range.size())},
                                 {"Accept-Ranges", "bytes"},
                                 {"ETag", tag},
                                 {"File-Bytes", std::to_string(file_bytes)},
                                 {"Patch-Count", patch_count(parts)}}},
                    .refuse = std::move(refuse)};
  if (asked) {
    stream.opening.headers["Content-Range"] =
        fmt::format("bytes {}-{}/{}", range.first, range.end - 1, file_bytes);
  }
  if (head.method == "HEAD") return call.exchange->respond(std::move(stream.opening));
  if (const auto room = call.reserve(memory_for_list(parts)); !room)
    return call.refuse(room.error());
  select_range(call.context().store, std::move(parts), range, stream);
  stream_parts(call, std::move(stream));
}

void stream_csv_table(const Call& call, std::vector<TablePart> parts,
                      std::function<void(const Error&)> refuse) {
  constexpr uint64_t memory_per_footer_byte = 4;
  Store& store = call.context().store;
  const auto room =
      call.reserve(memory_for_list(parts) + memory_per_footer_byte * parts.back().size_bytes);
  if (!room) return call.refuse(room.error());
  auto footer = read_table_footer(store, parts);
  if (!footer) return refuse(footer.error());
  PartStream stream{.opening = {200,
                                {{"Content-Type", "text/csv"}, {"Patch-Count", patch_count(parts)}},
                                csv_header(footer->schema)},
                    .refuse = std::move(refuse)};
  for (const RowGroupInfo& group : footer->groups) {
    stream.memory_bytes.push_back(group.size_bytes() +
                                  group.rows * csv_bytes_per_row(footer->schema));
  }
  stream.load = [&store, parts = std::move(parts), footer = std::move(*footer),
                 only_checking = call.target.query.contains("check")](size_t index) {
    return read_table_part(store, parts[index]).and_then([&](const std::string& bytes) {
      return only_checking ? std::string()
                           : row_group_as_csv(footer.schema, footer.groups[index], bytes);
    });
  };
  stream_parts(call, std::move(stream));
}

}  // namespace patchcensus
