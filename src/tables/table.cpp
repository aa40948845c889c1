#include "tables/table.h"

#include <deque>

#include "base/pulse.h"
#include "index/build/sort_by_key.h"
#include "metrics/size_batch.h"
#include "tables/add_digests.h"

namespace patchcensus::tables {
namespace {

// These two bound the memory, to about 30 MB and 70 MB.
constexpr size_t most_waiting = 1 << 19;
constexpr size_t most_conditions = 1 << 15;

// So many such patches have no more cells together than a pack, as measure_batch expects.
constexpr uint64_t most_cells_of_small = 1 << 12;
constexpr size_t patches_at_a_time = 1 << 10;

// A condition has a digit in base 3 for each bit of a mask: 1 if it is in, and 2 if it is out.
constexpr auto digits_of = [] {
  std::array<uint32_t, mask_count> digits{};
  for (size_t mask = 1; mask < mask_count; ++mask) digits[mask] = 3 * digits[mask / 2] + mask % 2;
  return digits;
}();

uint64_t digest_but_for_code(Place first, uint64_t cells, uint64_t faces) {
  return digest_round(digest_round(first) + cells) + (faces << 16);
}

struct Sums {
  uint32_t digits;  // Of the bits that are still undecided.
  const SetTotals* entry;
};

// Decides one bit after another, from the highest. Sums whose conditions then no longer differ are
// added up, so no sum is added to each of its sets by itself. Requires: they ascend.
void decide_bits(std::span<const Sums> all, Mask bit, Mask set, Table& table) {
  if (all.empty()) return;
  if (bit == 0) return table[set] += *all.front().entry;
  if ((bit & (table.groups() | corners)) == 0) return decide_bits(all, bit / 2, set, table);
  if (bit >= 1 << 8) show_life();
  const uint32_t unit = digits_of[bit];
  const auto with_digit = [&](uint32_t digit) {
    return std::span(std::ranges::lower_bound(all, digit * unit, {}, &Sums::digits),
                     std::ranges::lower_bound(all, (digit + 1) * unit, {}, &Sums::digits));
  };
  for (const uint32_t digit : {1, 2}) {
    std::vector<Sums> holding;
    std::deque<SetTotals> added;
    auto either = with_digit(0);
    for (Sums sums : with_digit(digit)) {
      sums.digits -= digit * unit;
      for (; !either.empty() && either[0].digits <= sums.digits; either = either.subspan(1)) {
        if (either[0].digits < sums.digits) {
          holding.push_back(either[0]);
        } else {
          added.emplace_back(*sums.entry) += *either[0].entry;
          sums.entry = &added.back();
        }
      }
      holding.push_back(sums);
    }
    holding.insert(holding.end(), either.begin(), either.end());
    decide_bits(holding, bit / 2, digit == 1 ? set | bit : set, table);
  }
}

}  // namespace

void SetTotals::operator+=(const SetTotals& other) {
  totals += other.totals;
  for (size_t i = 0; i < digests.size(); ++i) digests[i] += other.digests[i];
}

void GroupCounts::operator+=(const GroupCounts& other) {
  for (const auto& [group, count] : other.cells) cells[group] += count;
  for (const auto& [groups, faces] : other.edges) edges[groups] += faces;
  cells_inside += other.cells_inside;
}

void GroupCounts::add_to(Totals& totals, const Rect& rect,
                         std::span<const Code> code_of_group) const {
  const auto code_of = [&](Code group) { return group == no_data ? group : code_of_group[group]; };
  totals.no_data_cells += rect.cell_count();
  for (const auto& [group, count] : cells)
    totals.no_data_cells -= code_of(group) != no_data ? count : 0;
  for (const auto& [groups, faces] : edges) {
    const Code a = code_of(groups.first);
    const Code b = code_of(groups.second);
    if (a != b) totals.edges[{std::min(a, b), std::max(a, b)}] += faces;
  }
}

const SetTotals* Table::find(SetId set) const {
  if (groups_ != 0) set &= groups_ | corners;
  return set < entries_.size() ? entries_[set].get() : nullptr;
}

SetTotals& Table::operator[](SetId set) {
  if (set >= entries_.size()) entries_.resize(set + 1);
  if (!entries_[set]) entries_[set] = std::make_unique<SetTotals>();
  return *entries_[set];
}

void Table::add(const Table& other) {
  if (other.groups_ == 0) {
    for (size_t set = 0; set < other.entries_.size(); ++set) {
      if (const SetTotals* entry = other.find(set)) (*this)[set] += *entry;
    }
    return;
  }
  // A set with a new group begins as the set without it, which comes later in this order.
  const Mask before = std::exchange(groups_, groups_ | other.groups_);
  for_each_set(groups_, [&](Mask set) {
    const Mask old = set & (before | corners);
    if (const SetTotals* entry = old != set ? find(old) : nullptr) (*this)[set] += *entry;
    if (const SetTotals* entry = other.find(set)) (*this)[set] += *entry;
  });
}

void Tabulator::add(SetId in, Mask out, const Patch& patch) {
  if (conditions_.size() == most_conditions) spread_over_sets();
  const uint16_t condition = number_of({in, out});
  if (patch.area_cells < most_cells_of_small) {
    waiting_.push_back({patch.first, static_cast<uint64_t>(patch.ground_area),
                        static_cast<uint64_t>(patch.ground_length),
                        static_cast<uint16_t>(patch.area_cells),
                        static_cast<uint16_t>(patch.perimeter_faces / 2),
                        static_cast<uint16_t>(patch.upright_faces / 2), condition});
    if (waiting_.size() == most_waiting) measure_waiting();
    return;
  }
  SetTotals& sums = *sums_[condition];
  Patch plain = patch;
  plain.code = 0;
  sums.totals.add(metrics_.patch_size_of(plain), 1, metrics_);
  sums.totals.consider_for_largest(plain);
  add_digests({{digest_but_for_code(patch.first, patch.area_cells, patch.perimeter_faces)}},
              grouping_.digest_codes_of(in), sums.digests);
}

uint16_t Tabulator::number_of(Condition condition) {
  if (numbers_.empty()) numbers_.resize(2 * digits_of.back() + 1);
  uint16_t& number = numbers_[digits_of[condition.in] + 2 * digits_of[condition.out]];
  if (number == 0) {
    conditions_.push_back(condition);
    sums_.push_back(std::make_unique<SetTotals>());
    number = static_cast<uint16_t>(conditions_.size());
  }
  return number - 1;
}

void Tabulator::measure_waiting() {
  const fold::SortedByKey sorted = fold::sort_by_key(
      waiting_.size(), conditions_.size(), [&](uint32_t i) { return waiting_[i].condition; });
  std::vector<Small> some;
  for (const uint32_t i : sorted.order) {
    if (!some.empty() &&
        (some.back().condition != waiting_[i].condition || some.size() == patches_at_a_time)) {
      measure(some);
      some.clear();
    }
    some.push_back(waiting_[i]);
  }
  if (!some.empty()) measure(some);
  waiting_.clear();
}

// The vector code for patches that are not square ranks them by their places within one pack. These
// lie in many, so it is given a list of the largest that none can enter.
void Tabulator::measure(std::span<const Small> patches) {
  struct Columns {
    std::array<uint64_t, patches_at_a_time> mixed, areas, lengths;
    std::array<uint32_t, patches_at_a_time> cells, half_faces, half_upright_faces;
    std::array<RepeatedPatchSize, patches_at_a_time> sizes;
    std::vector<Patch> unbeaten{largest_patches_kept, Patch{.ground_area = ~Uint128{0}}};
  };
  thread_local const auto columns = std::make_unique<Columns>();
  auto& [mixed, areas, lengths, cells, half_faces, half_upright_faces, sizes, unbeaten] = *columns;
  SetTotals& sums = *sums_[patches.front().condition];
  ClassTotals& totals = sums.totals;
  Uint128 size_to_rank = totals.size_to_rank();
  for (size_t i = 0; const Small& each : patches) {
    const uint64_t faces = uint64_t{2} * each.half_faces;
    mixed[i] = digest_but_for_code(each.first, each.cells, faces);
    sizes[i] = {each.cells, faces, 1};
    areas[i] = each.area;
    lengths[i] = each.length;
    cells[i] = each.cells;
    half_faces[i] = each.half_faces;
    half_upright_faces[i++] = each.half_upright_faces;
    if ((each.area != 0 ? each.area : each.cells) < size_to_rank) continue;
    totals.consider_for_largest({each.first, each.cells, faces,
                                 uint64_t{2} * each.half_upright_faces, 0, 0, 0, each.area,
                                 each.length});
    size_to_rank = totals.size_to_rank();
  }
  const size_t count = patches.size();
  add_digests({mixed.data(), count},
              grouping_.digest_codes_of(conditions_[patches.front().condition].in), sums.digests);
  if (metrics_.is_square()) return measure_patch_sizes({sizes.data(), count}, metrics_, totals);
  const bool by_row = metrics_.cell().varies_by_row();
  std::swap(totals.largest, unbeaten);
  std::ignore = measure_batch(
      {0, 0, count, cells.data(), cells.data(), half_faces.data(), half_upright_faces.data(),
       by_row ? areas.data() : nullptr, by_row ? lengths.data() : nullptr},
      metrics_, totals);
  std::swap(totals.largest, unbeaten);
}

void Tabulator::spread_over_sets() {
  measure_waiting();
  std::vector<Sums> all;
  Mask groups = 0;
  for (size_t i = 0; const auto [in, out] : conditions_) {
    all.push_back({digits_of[in] + 2 * digits_of[out], sums_[i++].get()});
    numbers_[all.back().digits] = 0;
    groups |= in | out;
    if (!grouping_.merges()) table_[in] += *all.back().entry;
  }
  if (grouping_.merges()) {
    std::ranges::sort(all, {}, &Sums::digits);
    Table more(groups & ~corners);
    decide_bits(all, corners, 0, more);
    table_.add(more);
  }
  conditions_.clear();
  sums_.clear();
}

Table Tabulator::take() {
  spread_over_sets();
  return std::move(table_);
}

}  // namespace patchcensus::tables
