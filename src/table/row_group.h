// From batches of typed rows to the row groups of a Parquet file, and back.
//
// The same batches always give the same bytes. The reader is for our own files only.
#pragma once

#include "table/chunk_writer.h"

namespace patchcensus {

struct RowGroup {
  RowGroupInfo info;
  std::string bytes;
};

// It holds little more than the compressed bytes of one group. For one thread at a time.
class RowGroupWriter {
 public:
  using Sink = std::function<Result<>(RowGroup)>;

  // `sink` gets each group once it is complete.
  RowGroupWriter(TableSchema schema, Sink sink)
      : schema_(std::move(schema)), sink_(std::move(sink)) {}

  // Requires: the batch has the schema's columns, and at least one row.
  [[nodiscard]] Result<> add(const TableBatch& batch);

  // Completes the open group, if it has any rows.
  [[nodiscard]] Result<> flush();

 private:
  TableSchema schema_;
  Sink sink_;
  std::vector<ChunkWriter> chunks_;
  uint64_t rows_ = 0;
};

// Gives `take` the group's rows in order. Malformed bytes are Problem::damaged.
// Requires: `info` has a chunk for each column, as decode_footer ensures.
[[nodiscard]] Result<> read_row_group(const TableSchema& schema, const RowGroupInfo& info,
                                      std::string_view bytes, const TableBatchSink& take);

// Those rows as CSV, without a header.
[[nodiscard]] Result<std::string> row_group_as_csv(const TableSchema& schema,
                                                   const RowGroupInfo& info,
                                                   std::string_view bytes);

}  // namespace patchcensus
