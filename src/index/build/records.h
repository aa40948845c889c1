// What a fold will hold, filed by condition. Hubs go by their ranks until they are written.
//
// A city has tens of thousands of conditions. A list for each would cost every record a cache miss,
// so records are only appended, with the number of their condition, and are sorted when needed.
#pragma once

#include <algorithm>

#include "index/build/rows.h"
#include "index/build/sort_by_key.h"
#include "index/format.h"

namespace patchcensus::fold {

struct JobCondition {
  Mask in = 0;
  Mask out = 0;

  bool operator==(const JobCondition&) const = default;
};

// Numbers the conditions as they are met. It is a hash table with open addressing.
class Conditions {
 public:
  [[nodiscard]] size_t size() const { return all_.size(); }
  [[nodiscard]] JobCondition operator[](uint32_t number) const { return all_[number]; }

  // Requires: `in` is not empty.
  uint32_t number_of(JobCondition condition) {
    const Slot& slot = slot_of(condition);
    return slot.condition.in != 0 ? slot.number : add(condition);
  }

  // Their numbers by the rising `key_of(condition)`, which must differ for each.
  [[nodiscard]] std::vector<uint32_t> sorted_by(auto key_of) const {
    std::vector<std::pair<decltype(key_of(JobCondition())), uint32_t>> keyed;
    keyed.reserve(size());
    for (const JobCondition each : all_) keyed.emplace_back(key_of(each), keyed.size());
    std::ranges::sort(keyed);
    std::vector<uint32_t> sorted(size());
    std::ranges::transform(keyed, sorted.begin(), [](const auto& each) { return each.second; });
    return sorted;
  }

  void clear() {
    all_.clear();
    std::ranges::fill(slots_, Slot());
  }

 private:
  struct Slot {
    JobCondition condition;
    uint32_t number = 0;
  };

  Slot& slot_of(JobCondition condition) {
    const auto key = std::bit_cast<uint64_t>(condition);
    size_t at = (key ^ key >> 29) * 0x9e3779b97f4a7c15 >> (64 - bits_);
    while (slots_[at].condition != condition && slots_[at].condition.in != 0) {
      at = (at + 1) & ((size_t{1} << bits_) - 1);
    }
    return slots_[at];
  }

  [[gnu::noinline]] uint32_t add(JobCondition condition) {
    if (3 * size() >= slots_.size()) {
      slots_.assign(size_t{1} << ++bits_, {});
      for (uint32_t number = 0; const JobCondition each : all_) slot_of(each) = {each, number++};
    }
    const auto number = static_cast<uint32_t>(size());
    slot_of(condition) = {condition, number};
    all_.push_back(condition);
    return number;
  }

  int bits_ = 10;
  std::vector<Slot> slots_ = std::vector<Slot>(size_t{1} << bits_);
  std::vector<JobCondition> all_;
};

// Records of one kind, and the number of each one's condition.
template <class List>
struct Filed {
  void add(uint32_t condition, const auto& record) {
    conditions.push_back(condition);
    records.push_back(record);
  }
  [[nodiscard]] SortedByKey sorted(const Conditions& all) const {
    return sort_by_key(records.size(), all.size(), [&](uint32_t i) { return conditions[i]; });
  }
  void clear() {
    conditions.clear();
    records.clear();
  }

  List records;
  BlockList<uint32_t> conditions;
};

// Copies some records of a list. In a loop of their own, their cache misses overlap.
template <class Record>
void gather(const auto& list, std::span<const uint32_t> numbers, std::vector<Record>& into) {
  into.clear();
  into.reserve(numbers.size());
  for (const uint32_t i : numbers) into.push_back(list[i]);
}

struct Pair {
  uint32_t a;
  uint32_t b;
};

// The kinds of index/format.h. Their conditions have no `out`.
struct HubRecords {
  explicit HubRecords(bool on_ground) : terms{RowList(on_ground)} {}

  void add_term(Mask in, const Row& term) { terms.add(conditions.number_of({in}), term); }
  void add_first(Mask in, Pair first) { firsts.add(conditions.number_of({in}), first); }
  void add_link(Mask in, Pair link) { links.add(conditions.number_of({in}), link); }

  [[nodiscard]] size_t size() const {
    return terms.records.size() + firsts.records.size() + links.records.size();
  }
  void clear() {
    conditions.clear();
    terms.clear();
    firsts.clear();
    links.clear();
  }

  Conditions conditions;
  Filed<RowList> terms;
  Filed<BlockList<Pair>> firsts;
  Filed<BlockList<Pair>> links;
};

struct ClosedPatches {
  explicit ClosedPatches(bool on_ground) : patches{RowList(on_ground)} {}

  void add(JobCondition condition, const Row& patch) {
    patches.add(conditions.number_of(condition), patch);
  }

  Conditions conditions;
  Filed<RowList> patches;
};

}  // namespace patchcensus::fold
