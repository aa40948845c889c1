// Removes most of the hubs' records, without changing what any job finds.
//
// Hubs that are linked under part of a record's condition are one patch whenever that record
// counts. So the record can climb along such links to the hub of the highest rank. There most terms
// meet others and add up or cancel, and most links turn out to say nothing new.
#pragma once

#include "index/build/records.h"

namespace patchcensus::fold {

class Thinner {
 public:
  // Requires: `graph` outlives this.
  explicit Thinner(const Graph& graph) : graph_(graph), state_of_(graph.nodes.size(), none) {}

  // Thins the records that have been added since the last call.
  void thin(Records& records);

  // The same, but for all the terms once more, since they can now climb along every link.
  void finish(Records& records);

 private:
  static constexpr uint32_t none = UINT32_MAX;

  struct Fact {
    Mask in;
    uint32_t value;
  };
  struct Hub {
    uint32_t turn = 0;  // The next two hold only during this one.
    uint32_t parent = 0;
    uint32_t term = none;     // Its place in the list.
    std::vector<Fact> links;  // To higher hubs.
    std::vector<Fact> firsts;
  };

  // These move a record to its top hub, and say whether it is still needed.
  bool keeps_link(Pair& link);
  bool keeps_first(Pair& first);
  bool keeps_term(Row& term, RecordList<Row>& terms);

  Hub& hub_of(uint32_t rank);
  uint32_t parent_of(uint32_t rank);
  uint32_t top_of(uint32_t rank);

  const Graph& graph_;
  std::vector<uint32_t> state_of_;  // By rank: a place in `hubs_`, as few nodes need one.
  std::vector<Hub> hubs_;
  Mask in_ = 0;  // Whose turn it is.
  uint32_t turn_ = 0;
};

}  // namespace patchcensus::fold
