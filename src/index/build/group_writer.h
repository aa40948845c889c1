// Packs records into groups. index/columns-inl.h unpacks them.
#pragma once

#include "index/build/records.h"
#include "index/prepared_sums.h"

namespace patchcensus::fold {

struct LooseRow : Row {
  Mask out = 0;  // As stored_out gives it.
};

// Whether an amount of the row needs more than a byte.
[[nodiscard]] bool is_wide(const Row& row, Kind kind);

// Each method writes as many groups as its records need, and so none for no records.
class GroupWriter {
 public:
  explicit GroupWriter(bool on_ground) : on_ground_(on_ground) {}

  void write_pairs(Mask in, Kind kind, std::span<const Pair> pairs);

  // These two put the wide rows first, and leave the order alone if they are first already.
  void write_rows(JobCondition condition, Kind kind, std::span<Row> rows);
  void write_loose_rows(Mask in, std::span<LooseRow> rows);

  void write_sums(JobCondition condition, const PreparedSums& sums);

  [[nodiscard]] const std::vector<Group>& groups() const { return groups_; }
  [[nodiscard]] std::string_view bytes() const { return bytes_; }

 private:
  template <class Record>
  void write_column(std::span<const Record> records, size_t bytes_each, auto value_of);
  template <class Record>
  void write_by_width(Group group, std::span<Record> rows);
  template <class Record>
  void write_group(Group group, std::span<const Record> rows);

  bool on_ground_;
  std::vector<Group> groups_;
  std::string bytes_;
};

}  // namespace patchcensus::fold
