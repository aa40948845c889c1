#include "index/build/group_writer.h"

namespace patchcensus::fold {
namespace {

template <class Record>
void in_groups(std::span<const Record> records, auto write) {
  constexpr size_t most = std::numeric_limits<decltype(Group::count)>::max();
  for (size_t at = 0; at < records.size(); at += most) {
    write(records.subspan(at, std::min(most, records.size() - at)));
  }
}

bool is_wide(const LooseRow& row, Kind kind) {
  return row.out > UINT16_MAX || is_wide(static_cast<const Row&>(row), kind);
}

// Moves the rows that pass to the front, and counts them.
template <class Record>
size_t move_to_front(std::span<Record> rows, auto passes) {
  return std::partition(rows.begin(), rows.end(), passes) - rows.begin();
}

// How many bytes hold both the row's true area and its true length, as signed numbers.
uint8_t ground_bytes_for(const Row& row) {
  const auto magnitude = [](uint64_t n) { return n ^ (0 - (n >> 63)); };
  return std::bit_width(magnitude(row.area) | magnitude(row.length)) / 8 + 1;
}

}  // namespace

bool is_wide(const Row& row, Kind kind) {
  const uint32_t bias = kind == Kind::terms ? 128 : 0;
  return ((row.cells + bias) | (row.half_faces + bias) | (row.half_upright_faces + bias)) > 255;
}

// Each number is stored whole, and the next one is written over its high bytes.
template <class Record>
void GroupWriter::write_column(std::span<const Record> records, size_t bytes_each, auto value_of) {
  const size_t begin = bytes_.size();
  bytes_.resize(begin + records.size() * bytes_each + sizeof(uint64_t));
  for (char* at = &bytes_[begin]; const Record& record : records) {
    const uint64_t value = std::invoke(value_of, record);
    std::memcpy(at, &value, sizeof value);
    at += bytes_each;
  }
  bytes_.resize(bytes_.size() - sizeof(uint64_t));
}

template <class Record>
void GroupWriter::write_group(Group group, std::span<const Record> rows) {
  const size_t amount_bytes = group.is_wide ? 4 : 1;
  if (group.is_wide) {
    write_column(rows, 4, &Row::key);
    write_column(rows, 4, &Row::cells);
  } else {
    write_column(rows, 4, [](const Row& row) { return row.key | row.cells << 24; });
  }
  write_column(rows, amount_bytes, &Row::half_faces);
  write_column(rows, amount_bytes, &Row::half_upright_faces);
  if constexpr (std::is_same_v<Record, LooseRow>) {
    write_column(rows, group.is_wide ? 4 : 2, &LooseRow::out);
  }
  if (estimate_) {
    uint8_t bytes = 0;
    for (const Row& row : rows) bytes = std::max(bytes, ground_bytes_for(row));
    group.ground_bytes = bytes;
    write_column(rows, group.ground_bytes, &Row::area);
    write_column(rows, group.ground_bytes, &Row::length);
  }
  group.count = static_cast<uint16_t>(rows.size());
  groups_.push_back(group);
}

// The rows that need a byte or two less for their true sizes get a group of their own, if they are
// many.
template <class Record>
void GroupWriter::write_by_ground_bytes(Group group, std::span<Record> rows) {
  constexpr size_t least_rows_apart = 48;
  const auto write = [&](std::span<const Record> some) { write_group(group, some); };
  for (uint8_t bytes = 1; estimate_ && group.kind != Kind::hubs && bytes <= 3; ++bytes) {
    const size_t count =
        move_to_front(rows, [&](const Row& row) { return ground_bytes_for(row) <= bytes; });
    if (count < least_rows_apart) continue;
    in_groups<Record>(rows.first(count), write);
    rows = rows.subspan(count);
  }
  in_groups<Record>(rows, write);
}

template <class Record>
void GroupWriter::write_by_width(Group group, std::span<Record> rows) {
  for (Row& row : estimate_ ? rows : std::span<Record>()) {
    if (group.kind == Kind::hubs) first_of_hub_.push_back(row.key);
    const uint32_t first = group.kind == Kind::terms ? first_of_hub_[row.key] : row.key;
    row.area -= estimate_->area(first, row.cells);
    row.length -= estimate_->length(first, row.half_faces, row.half_upright_faces);
  }
  const size_t wide =
      move_to_front(rows, [&](const Record& row) { return is_wide(row, group.kind); });
  group.is_wide = 1;
  write_by_ground_bytes(group, rows.first(wide));
  group.is_wide = 0;
  write_by_ground_bytes(group, rows.subspan(wide));
}

void GroupWriter::write_pairs(Mask in, Kind kind, std::span<const Pair> pairs) {
  in_groups(pairs, [&](std::span<const Pair> some) {
    write_column(some, 4, [](Pair pair) { return pair.a | pair.b << 24; });
    write_column(some, 2, [](Pair pair) { return pair.b >> 8; });
    groups_.push_back({in, 0, static_cast<uint16_t>(some.size()), kind});
  });
}

void GroupWriter::write_rows(JobCondition condition, Kind kind, std::span<Row> rows) {
  write_by_width({condition.in, condition.out, 0, kind}, rows);
}

void GroupWriter::write_loose_rows(Mask in, std::span<LooseRow> rows) {
  write_by_width({in, 0, 0, Kind::loose}, rows);
}

void GroupWriter::write_sums(JobCondition condition, const PreparedSums& sums) {
  groups_.push_back({condition.in, condition.out, sizeof sums / wide_row_bytes, Kind::sums, 1});
  bytes_.append(reinterpret_cast<const char*>(&sums), sizeof sums);
}

void GroupWriter::write_totals(Mask in, const PreparedTotals& totals) {
  groups_.push_back({in, in & ~corners, sizeof totals / wide_row_bytes, Kind::totals, 1});
  bytes_.append(reinterpret_cast<const char*>(&totals), sizeof totals);
}

}  // namespace patchcensus::fold
