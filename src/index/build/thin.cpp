#include "index/build/thin.h"

namespace patchcensus::fold {

// A mask's subsets are lower numbers, and so have their turns before it.
void Thinner::thin(HubRecords& records) {
  state_.resize(hubs_.by_rank.size());
  const Conditions& conditions = records.conditions;
  const SortedByKey links = records.links.sorted(conditions);
  const SortedByKey firsts = records.firsts.sorted(conditions);
  const SortedByKey terms = records.terms.sorted(conditions);
  std::vector<Pair> pairs;
  for (const uint32_t own : conditions.sorted_by([](JobCondition each) { return each.in; })) {
    begin_turn(conditions[own].in);
    const uint32_t condition = kept_.conditions.number_of({in_});
    gather(records.links.records, links.with_key(own), pairs);
    for (Pair& link : pairs) {
      if (keeps_link(link)) kept_.links.add(condition, link);
    }
    gather(records.firsts.records, firsts.with_key(own), pairs);
    for (Pair& first : pairs) {
      if (keeps_first(first)) kept_.firsts.add(condition, first);
    }
    for (const Row& term : add_up(records.terms.records, terms.with_key(own))) {
      kept_.terms.add(condition, term);
    }
  }
  records.clear();
}

std::span<Row> Thinner::final_terms(Mask in, std::span<const uint32_t> numbers) {
  begin_turn(in);
  return add_up(kept_.terms.records, numbers);
}

void Thinner::begin_turn(Mask in) {
  in_ = in;
  ++turn_;
}

bool Thinner::keeps_link(Pair& link) {
  const auto [high, low] = std::minmax({top_of(link.a), top_of(link.b)});
  if (low == high) return false;
  state_[low].parent = high;
  if ((in_ & rare) == 0) add_fact(state_[low].links, high);
  link = {high, low};
  return true;
}

bool Thinner::keeps_first(Pair& first) {
  auto& [rank, cell] = first;
  rank = top_of(rank);
  if (cell >= hubs_.by_rank[rank].first) return false;
  if (cell >= least_that_holds(state_[rank].firsts, none)) return false;
  add_fact(state_[rank].firsts, cell);
  return true;
}

// Leaves one term for each top hub, or none if they cancel.
std::span<Row> Thinner::add_up(const RowList& terms, std::span<const uint32_t> numbers) {
  gather(terms, numbers, terms_);
  uint32_t count = 0;
  for (size_t i = 0; i < terms_.size(); ++i) {
    if (i + 16 < terms_.size()) {  // In the last pass, the hubs lie all over the pack.
      __builtin_prefetch(&state_[terms_[i + 16].key]);
      __builtin_prefetch(facts_.data() + state_[terms_[i + 8].key].links.begin);
    }
    const uint32_t top = top_of(terms_[i].key);
    if (uint32_t& place = state_[top].term; place == none) {
      place = count++;
      terms_[place] = terms_[i].with_key(top);
    } else {
      terms_[place].add(terms_[i].with_key(0));
    }
  }
  terms_.resize(count);
  std::erase_if(terms_, std::mem_fn(&Row::is_zero));
  return terms_;
}

void Thinner::add_fact(Facts& facts, uint32_t value) {
  constexpr uint32_t least_room = 4;
  if (facts.count == 0 || (facts.count >= least_room && std::has_single_bit(facts.count))) {
    const auto end = static_cast<uint32_t>(facts_.size());
    facts_.resize(end + std::max(least_room, 2 * facts.count));
    std::copy_n(&facts_[facts.begin], facts.count, &facts_[end]);
    facts.begin = end;
  }
  facts_[facts.begin + facts.count++] = {in_, value};
}

// The least value among the facts whose conditions are part of this turn's.
uint32_t Thinner::least_that_holds(Facts facts, uint32_t or_else) const {
  uint32_t least = or_else;
  for (const Fact& fact : std::span(facts_).subspan(facts.begin, facts.count)) {
    least = std::min(least, fact.value | -uint32_t{(fact.in & ~in_) != 0});
  }
  return least;
}

// Once in each turn, a hub picks the highest hub that the turn's condition links it to. The bits of
// a rare mask are no set of classes, so it has no subsets.
uint32_t Thinner::parent_of(uint32_t rank) {
  Hub& hub = state_[rank];
  if (std::exchange(hub.turn, turn_) == turn_) return hub.parent;
  hub.term = none;
  return hub.parent = (in_ & rare) != 0 ? rank : least_that_holds(hub.links, rank);
}

uint32_t Thinner::top_of(uint32_t rank) {
  uint32_t top = rank;
  for (uint32_t parent = parent_of(top); parent != top; parent = parent_of(top)) top = parent;
  while (rank != top) rank = std::exchange(state_[rank].parent, top);
  return top;
}

}  // namespace patchcensus::fold
