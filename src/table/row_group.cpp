#include "table/row_group.h"

#include <algorithm>
#include <utility>

#include "base/resting_place.h"
#include "table/chunk_reader.h"
#include "table/csv_rows.h"

namespace patchcensus {
namespace {

tl::unexpected<Error> malformed() {
  return fail(Problem::damaged, "A row group of the table is malformed; fetch it again.");
}

}  // namespace

Result<> RowGroupWriter::add(const TableBatch& batch) {
  if (rows_ == 0) chunks_ = std::vector<ChunkWriter>(schema_.begin(), schema_.end());
  for (size_t i = 0; i < chunks_.size(); ++i) chunks_[i].add_page(batch.columns[i], batch.rows);
  rows_ += batch.rows;
  const bool is_heavy = schema_.back().type == ColumnType::polygons &&
                        chunks_.back().uncompressed_bytes() >= usual_polygon_bytes;
  return rows_ >= usual_row_group_rows || is_heavy ? flush() : Result<>();
}

Result<> RowGroupWriter::flush() {
  if (rows_ == 0) return {};
  Writer out;
  out.reserve(schema_.size() * rows_);  // A byte for each value is usually enough.
  RowGroupInfo info{std::exchange(rows_, 0)};
  for (ChunkWriter& chunk : chunks_) info.chunks.push_back(chunk.finish(out));
  chunks_.clear();
  return sink_({std::move(info), out.take()});
}

Result<> read_row_group(const TableSchema& schema, const RowGroupInfo& info, std::string_view bytes,
                        const TableBatchSink& take) {
  Reader in(bytes);
  std::vector<ChunkReader> chunks;
  chunks.reserve(schema.size());
  for (size_t i = 0; i < schema.size(); ++i) {
    chunks.emplace_back(schema[i].type, in.raw(info.chunks[i].size_bytes));
  }
  if (!in.finished()) return malformed();
  TableBatch batch(schema);
  for (uint64_t rows_left = info.rows; rows_left > 0; rows_left -= batch.rows) {
    batch.clear();
    for (size_t i = 0; i < chunks.size(); ++i) {
      const size_t rows = chunks[i].read_next_page(batch.columns[i]);
      if (rows == 0 || rows > rows_left || (i > 0 && rows != batch.rows)) return malformed();
      batch.rows = rows;
    }
    TRY(take(batch));
  }
  if (!std::ranges::all_of(chunks, &ChunkReader::finished)) return malformed();
  return {};
}

Result<std::string> row_group_as_csv(const TableSchema& schema, const RowGroupInfo& info,
                                     std::string_view bytes) {
  constexpr size_t usual_field_bytes = 5;
  std::string csv;
  csv.reserve(info.rows * schema.size() * usual_field_bytes);
  TRY(read_row_group(schema, info, bytes, [&](const TableBatch& batch) -> Result<> {
    rest_if_due();
    append_csv(batch, csv);
    return {};
  }));
  return csv;
}

}  // namespace patchcensus
