// What a fold will hold, filed by condition. Hubs go by their ranks until they are written.
#pragma once

#include "index/build/graph.h"
#include "index/format.h"

namespace patchcensus::fold {

struct JobCondition {
  Mask in = 0;
  Mask out = 0;

  bool operator==(const JobCondition&) const = default;
};

// A hash table with open addressing. Building a fold asks it once for every record.
template <class Value>
class ByCondition {
 public:
  struct Entry {
    JobCondition condition;
    Value value;
  };

  Value& operator[](JobCondition condition) {
    if (2 * entries_.size() >= slots_.size()) grow();
    Slot& slot = slot_of(condition);
    if (slot.number == 0) {
      entries_.push_back({condition, {}});
      slot = {condition, entries_.size()};
    }
    return entries_[slot.number - 1].value;
  }

  // By the rising `key_of(condition)`, which must differ for each.
  [[nodiscard]] std::vector<Entry*> sorted_by(auto key_of) {
    std::vector<std::pair<decltype(key_of(JobCondition())), Entry*>> keyed;
    keyed.reserve(entries_.size());
    for (Entry& entry : entries_) keyed.emplace_back(key_of(entry.condition), &entry);
    std::ranges::sort(keyed);
    std::vector<Entry*> sorted;
    sorted.reserve(keyed.size());
    for (const auto& [key, entry] : keyed) sorted.push_back(entry);
    return sorted;
  }

  [[nodiscard]] std::span<Entry> entries() { return entries_; }

 private:
  struct Slot {
    JobCondition condition;
    size_t number = 0;  // Of its entry, from 1.
  };

  Slot& slot_of(JobCondition condition) {
    const auto key = std::bit_cast<uint64_t>(condition);
    size_t at = (key ^ key >> 29) * 0x9e3779b97f4a7c15 >> shift_;
    while (slots_[at].condition != condition && slots_[at].number != 0) {
      at = (at + 1) & (slots_.size() - 1);
    }
    return slots_[at];
  }

  void grow() {
    slots_.assign(std::max<size_t>(1024, 4 * slots_.size()), {});
    shift_ = 64 - std::countr_zero(slots_.size());
    for (size_t number = 0; const Entry& entry : entries_) {
      slot_of(entry.condition) = {entry.condition, ++number};
    }
  }

  std::vector<Entry> entries_;
  std::vector<Slot> slots_;
  int shift_ = 0;
};

struct Pair {
  uint32_t a;
  uint32_t b;
};

template <class Record>
struct RecordList {
  std::vector<Record> records;
  size_t thinned = 0;  // How many of the first have been through the Thinner.
};

// The kinds of index/format.h. Their conditions have no `out`.
struct HubRecords {
  RecordList<Row> terms;
  RecordList<Pair> firsts;
  RecordList<Pair> links;
};

struct Records {
  void add_term(Mask in, const Row& term) { under(in).terms.records.push_back(term); }
  void add_first(Mask in, Pair first) { under(in).firsts.records.push_back(first); }
  void add_link(Mask in, Pair link) { under(in).links.records.push_back(link); }

  ByCondition<HubRecords> of_hubs;
  ByCondition<std::vector<Row>> closed;
  size_t unthinned = 0;

 private:
  HubRecords& under(Mask in) {
    ++unthinned;
    return of_hubs[{in}];
  }
};

}  // namespace patchcensus::fold
