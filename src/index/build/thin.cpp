#include "index/build/thin.h"

namespace patchcensus::fold {
namespace {

template <class Record>
void keep_if(RecordList<Record>& list, auto keeps) {
  for (Record record : std::span(list.records).subspan(list.thinned)) {
    if (keeps(record)) list.records[list.thinned++] = record;
  }
  list.records.resize(list.thinned);
}

}  // namespace

// A mask's subsets are lower numbers, and so have their turns before it.
void Thinner::thin(Records& records) {
  for (auto* const entry : records.of_hubs.sorted_by([](JobCondition each) { return each.in; })) {
    HubRecords& own = entry->value;
    in_ = entry->condition.in;
    ++turn_;
    keep_if(own.links, [&](Pair& link) { return keeps_link(link); });
    keep_if(own.firsts, [&](Pair& first) { return keeps_first(first); });
    keep_if(own.terms, [&](Row& term) { return keeps_term(term, own.terms); });
  }
  records.unthinned = 0;
}

void Thinner::finish(Records& records) {
  for (auto& [condition, own] : records.of_hubs.entries()) own.terms.thinned = 0;
  thin(records);
  for (auto& [condition, own] : records.of_hubs.entries()) {
    std::erase_if(own.terms.records, std::mem_fn(&Row::is_zero));
  }
}

bool Thinner::keeps_link(Pair& link) {
  const auto [low, high] = std::minmax({top_of(link.a), top_of(link.b)});
  if (low == high) return false;
  Hub& hub = hub_of(low);
  hub.parent = high;
  if ((in_ & rare) == 0) hub.links.push_back({in_, high});
  link = {high, low};
  return true;
}

bool Thinner::keeps_first(Pair& first) {
  auto& [rank, cell] = first;
  rank = top_of(rank);
  if (cell >= graph_.nodes[graph_.by_rank[rank]].key) return false;
  std::vector<Fact>& firsts = hub_of(rank).firsts;
  for (const Fact& known : firsts) {
    if ((known.in & ~in_) == 0 && known.value <= cell) return false;
  }
  firsts.push_back({in_, cell});
  return true;
}

bool Thinner::keeps_term(Row& term, RecordList<Row>& terms) {
  term.key = top_of(term.key);
  uint32_t& place = hub_of(term.key).term;
  if (place == none) {
    place = static_cast<uint32_t>(terms.thinned);
    return true;
  }
  terms.records[place].add(term);
  return false;
}

Thinner::Hub& Thinner::hub_of(uint32_t rank) {
  if (state_of_[rank] == none) [[unlikely]] {
    state_of_[rank] = static_cast<uint32_t>(hubs_.size());
    hubs_.emplace_back();
  }
  return hubs_[state_of_[rank]];
}

// Once in each turn, a hub picks the highest hub that the turn's condition links it to. The bits of
// a rare mask are no set of classes, so it has no subsets.
uint32_t Thinner::parent_of(uint32_t rank) {
  Hub& hub = hub_of(rank);
  if (std::exchange(hub.turn, turn_) == turn_) return hub.parent;
  hub.parent = rank;
  hub.term = none;
  if ((in_ & rare) != 0) return rank;
  for (const Fact& link : hub.links) {
    hub.parent = std::max(hub.parent, (link.in & ~in_) == 0 ? link.value : 0);
  }
  return hub.parent;
}

// Halves the path on its way.
uint32_t Thinner::top_of(uint32_t rank) {
  for (uint32_t parent = parent_of(rank); parent != rank; parent = parent_of(rank)) {
    const uint32_t above = parent_of(parent);
    hub_of(rank).parent = above;
    rank = above;
  }
  return rank;
}

}  // namespace patchcensus::fold
