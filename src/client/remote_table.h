// Downloads a job's table by ranges, from all control nodes at once.
#pragma once

#include "client/client.h"
#include "table/footer.h"

namespace patchcensus {

struct TableDownload {
  // Each request is for whole row groups, until they have at least this many rows.
  uint64_t rows_per_request = usual_row_group_rows;

  // If set, replaces each row group's bytes. It runs on several threads at once.
  std::function<Result<std::string>(const RowGroupInfo&, std::string_view)> convert;

  // Gets every row group once, in the file's order, from one thread at a time.
  std::function<Result<>(const RowGroupInfo&, std::string_view)> take;
};

class RemoteTable {
 public:
  // Fetches the footer. Requires: `client` outlives the table.
  [[nodiscard]] static Result<RemoteTable> open(ApiClient& client, const std::string& job_id,
                                                const std::string& name);

  [[nodiscard]] const ParquetFooter& footer() const { return footer_; }
  [[nodiscard]] const std::string& encoded_footer() const { return encoded_footer_; }

  // Success means that all rows came.
  [[nodiscard]] Result<> download(const TableDownload& download) const;

 private:
  RemoteTable(ApiClient& client, std::string path) : client_(client), path_(std::move(path)) {}

  ApiClient& client_;
  std::string path_;
  std::string version_;  // The file's ETag.
  std::string encoded_footer_;
  ParquetFooter footer_;
};

}  // namespace patchcensus
