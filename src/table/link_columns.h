// The columns of the table of links: the pairs of patches that lie within a radius of each other.
#pragma once

#include <tuple>

#include "table/patch_columns.h"

namespace patchcensus {

// The nearest cells of two patches. Of several such pairs, it is the first on the map.
struct LinkEnds {
  Place from = 0;  // In the patch that has the lower id.
  Place to = 0;

  auto fields() { return std::tie(from, to); }
  auto operator<=>(const LinkEnds&) const = default;
};

struct LinkRow {
  Code code = 0;
  Place from = 0;  // The patches' first cells, in ascending order.
  Place to = 0;
  double distance = 0;  // In metres, or else in cells.
  LinkEnds ends;

  auto operator<=>(const LinkRow&) const = default;
};

// Requires: the form has ids.
[[nodiscard]] TableSchema link_schema(const TableForm& form);

// Turns links into batches of typed rows, in the same order. For one thread at a time.
class LinkRows {
 public:
  // `sink` gets each batch once it is full.
  LinkRows(TableForm form, TableBatchSink sink)
      : form_(std::move(form)), sink_(std::move(sink)), batch_(link_schema(form_)) {}

  // The region is ignored unless the form has regions.
  [[nodiscard]] Result<> add(std::span<const LinkRow> links, const std::string& region);

  // Passes on the rows that are still waiting, if there are any.
  [[nodiscard]] Result<> flush() { return batch_.flush_to(sink_); }

 private:
  TableForm form_;
  TableBatchSink sink_;
  TableBatch batch_;
};

}  // namespace patchcensus
