#include "api/table_stream.h"

#include "api/part_stream.h"

namespace patchcensus {
namespace {

// About as much as a row's text takes at most.
uint64_t bytes_per_row(const std::string& header) {
  constexpr uint64_t bytes_per_column = 10;
  const bool has_names = header.find(",region") != std::string::npos;
  return bytes_per_column * (1 + std::ranges::count(header, ',')) +
         (has_names ? max_region_name_bytes : 0);
}

}  // namespace

void stream_table(const Call& call, std::vector<TablePart> parts, std::string header) {
  PartStream stream;
  uint64_t rows = 0;
  for (const TablePart& part : parts) {
    rows += part.patches;
    stream.memory_bytes.push_back(part.patches * bytes_per_row(header));
  }
  stream.opening = {200,
                    {{"Content-Type", "text/csv"}, {"Patch-Count", std::to_string(rows)}},
                    std::move(header)};
  stream.load = [&store = call.context().store, parts = std::move(parts),
                 only_checking = call.target.query.contains("check")](size_t index) {
    return read_table_part(store, parts[index]).map([&](const PatchPart& part) {
      return only_checking ? std::string() : to_csv(part);
    });
  };
  stream_parts(call, std::move(stream));
}

}  // namespace patchcensus
