// Packs records into groups. index/columns-inl.h unpacks them.
#pragma once

#include <optional>

#include "index/build/records.h"
#include "index/prepared_sums.h"
#include "index/size_estimate.h"

namespace patchcensus::fold {

struct LooseRow : Row {
  Mask out = 0;  // As stored_out gives it.
};

// Whether an amount of the row needs more than a byte.
[[nodiscard]] bool is_wide(const Row& row, Kind kind);

// Each method writes as many groups as its records need, and so none for no records.
class GroupWriter {
 public:
  GroupWriter(const Ground* ground, const Rect& pack) {
    if (ground != nullptr) estimate_.emplace(*ground, pack);
  }

  void write_pairs(Mask in, Kind kind, std::span<const Pair> pairs);

  // These two spoil the rows. Hubs keep their order, and are numbered by it.
  // Requires: the wide hubs of a class come first, and all hubs come before the terms.
  void write_rows(JobCondition condition, Kind kind, std::span<Row> rows);
  void write_loose_rows(Mask in, std::span<LooseRow> rows);

  void write_sums(JobCondition condition, const PreparedSums& sums);
  void write_totals(Mask in, const PreparedTotals& totals);

  [[nodiscard]] const std::vector<Group>& groups() const { return groups_; }
  [[nodiscard]] std::string_view bytes() const { return bytes_; }

 private:
  template <class Record>
  void write_column(std::span<const Record> records, size_t bytes_each, auto value_of);
  template <class Record>
  void write_by_width(Group group, std::span<Record> rows);
  template <class Record>
  void write_by_ground_bytes(Group group, std::span<Record> rows);
  template <class Record>
  void write_group(Group group, std::span<const Record> rows);

  std::optional<SizeEstimate> estimate_;  // On a longitude/latitude map.
  std::vector<uint32_t> first_of_hub_;
  std::vector<Group> groups_;
  std::string bytes_;
};

}  // namespace patchcensus::fold
