#include "client/remote_table.h"

#include <condition_variable>
#include <span>

#include "base/first_error.h"
#include "base/in_parallel.h"
#include "base/text.h"

namespace patchcensus {
namespace {

// A node gives one user 8 threads, and a request for several row groups uses more than one.
constexpr size_t connections_per_server = 4;
constexpr size_t max_connections = 16;

// Rows with polygons are large. Other requests have enough rows before they have this many bytes.
constexpr uint64_t enough_request_bytes = 32 << 20;

struct GroupRange {
  std::span<const RowGroupInfo> groups;
  ByteRange bytes;
};

std::vector<GroupRange> ranges_of(std::span<const RowGroupInfo> groups, uint64_t least_rows) {
  std::vector<GroupRange> ranges;
  for (uint64_t offset = parquet_magic.size(); !groups.empty();) {
    const uint64_t first = offset;
    size_t count = 0;
    for (uint64_t rows = 0; count < groups.size() && rows < least_rows; ++count) {
      if (offset - first >= enough_request_bytes) break;
      rows += groups[count].rows;
      offset += groups[count].size_bytes();
    }
    ranges.push_back({groups.first(count), {first, offset}});
    groups = groups.subspan(count);
  }
  return ranges;
}

// Lets threads deliver their ranges in the order of the file.
class DeliveryOrder {
 public:
  void deliver(size_t index, const auto& action) {
    std::unique_lock lock(mutex_);
    turn_ended_.wait(lock, [&] { return next_ == index; });
    action();
    ++next_;
    turn_ended_.notify_all();
  }

 private:
  std::mutex mutex_;
  std::condition_variable turn_ended_;
  size_t next_ = 0;
};

// The bytes of each row group, or what was made of them. They point into `bytes` or `converted`.
Result<std::vector<std::string_view>> split_and_convert(const GroupRange& range,
                                                        const TableDownload& download,
                                                        std::string_view bytes,
                                                        std::vector<std::string>& converted) {
  std::vector<std::string_view> pieces;
  converted.resize(range.groups.size());
  for (size_t i = 0; i < range.groups.size(); ++i) {
    pieces.push_back(bytes.substr(0, range.groups[i].size_bytes()));
    bytes.remove_prefix(pieces[i].size());
    if (!download.convert) continue;
    TRY_ASSIGN(converted[i], download.convert(range.groups[i], pieces[i]));
    pieces[i] = converted[i];
  }
  return pieces;
}

}  // namespace

Result<RemoteTable> RemoteTable::open(ApiClient& client, const std::string& job_id,
                                      const std::string& name) {
  const auto damaged = [&](std::string_view flaw) {
    return fail(Problem::damaged, "The table '{}' of job {} {}; fetch it again.", name, job_id,
                flaw);
  };
  RemoteTable table(client, output_path(job_id, name));
  TRY_ASSIGN(HttpResponse opening, client.fetch_range(table.path_, {0, parquet_magic.size()}));
  const uint64_t end = parse_number<uint64_t>(opening.headers["file-bytes"]).value_or(0);
  if (opening.body != parquet_magic || end < parquet_tail_bytes) return damaged("is not Parquet");

  table.version_ = opening.headers["etag"];
  TRY_ASSIGN(const auto tail,
             client.fetch_range(table.path_, {end - parquet_tail_bytes, end}, table.version_));
  const auto size = footer_bytes(tail.body);
  if (!size || *size > end) return damaged("is cut short");
  TRY_ASSIGN(HttpResponse ending,
             client.fetch_range(table.path_, {end - *size, end}, table.version_));
  table.encoded_footer_ = std::move(ending.body);
  auto footer = decode_footer(table.encoded_footer_);
  if (!footer) return damaged(footer.error().message);
  table.footer_ = std::move(*footer);

  uint64_t listed_bytes = parquet_magic.size() + *size;
  for (const RowGroupInfo& group : table.footer_.groups) listed_bytes += group.size_bytes();
  if (listed_bytes != end) return damaged("lacks rows");
  return table;
}

Result<> RemoteTable::download(const TableDownload& download) const {
  const auto ranges = ranges_of(footer_.groups, download.rows_per_request);
  const size_t connections =
      std::min({ranges.size(), connections_per_server * client_.server_count(), max_connections});
  std::atomic<size_t> connections_made = 0;
  DeliveryOrder order;
  FirstError error;
  in_parallel(connections, ranges.size(), [&](const auto& next) {
    // Each connection stays with one node until that fails, so a dead node delays it only once.
    ApiClient client = client_.starting_further(connections_made++);
    std::vector<std::string> converted;
    // A range that has been taken must be delivered, or the later ones would wait for ever.
    for (std::optional<size_t> index; !error.failed() && (index = next());) {
      const GroupRange& range = ranges[*index];
      const auto response = client.fetch_range(path_, range.bytes, version_);
      const auto pieces = response.and_then([&](const HttpResponse& answer) {
        return split_and_convert(range, download, answer.body, converted);
      });
      error.note(pieces);
      order.deliver(*index, [&] {
        for (size_t i = 0; i < range.groups.size() && !error.failed(); ++i) {
          error.note(download.take(range.groups[i], (*pieces)[i]));
        }
      });
    }
  });
  return error.result();
}

}  // namespace patchcensus
