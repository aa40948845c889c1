// Removes most of the hubs' records, without changing what any job finds.
//
// Hubs that are linked under part of a record's condition are one patch whenever that record
// counts. So the record can climb along such links to the hub of the highest rank. There most terms
// meet others and add up or cancel, and most links turn out to say nothing new.
#pragma once

#include "index/build/pockets.h"
#include "index/build/records.h"

namespace patchcensus::fold {

class Thinner {
 public:
  // Requires: `hubs` outlive this.
  Thinner(const Hubs& hubs, bool on_ground) : hubs_(hubs), kept_(on_ground) {}

  // Adds what is needed of these to the kept records, and empties them.
  void thin(HubRecords& records);

  [[nodiscard]] const HubRecords& kept() const { return kept_; }

  // Some kept terms of one condition, thinned once more, since they can now climb along every link.
  // They last until the next call.
  [[nodiscard]] std::span<Row> final_terms(Mask in, std::span<const uint32_t> numbers);

 private:
  static constexpr uint32_t none = UINT32_MAX;

  struct Fact {
    Mask in;
    uint32_t value;
  };
  // A stretch of `facts_`. It moves to their end whenever it has outgrown a power of two.
  struct Facts {
    uint32_t begin = 0;
    uint32_t count = 0;
  };
  struct Hub {
    uint32_t turn = 0;  // The next two hold only during this one.
    uint32_t parent = 0;
    uint32_t term = none;  // Its place in `terms_`.
    Facts links;           // To higher hubs.
    Facts firsts;
  };

  void begin_turn(Mask in);

  // These move a record to its top hub, and say whether it is still needed.
  bool keeps_link(Pair& link);
  bool keeps_first(Pair& first);

  std::span<Row> add_up(const RowList& terms, std::span<const uint32_t> numbers);
  void add_fact(Facts& facts, uint32_t value);
  [[nodiscard]] uint32_t least_that_holds(Facts facts, uint32_t or_else) const;
  uint32_t parent_of(uint32_t rank);
  uint32_t top_of(uint32_t rank);

  const Hubs& hubs_;
  HubRecords kept_;
  std::vector<Hub> state_;  // By rank.
  std::vector<Fact> facts_;
  std::vector<Row> terms_;
  Mask in_ = 0;  // Whose turn it is.
  uint32_t turn_ = 0;
};

// Folds the pockets away. The hubs' records go to `thinner`, which was made for `pockets.hubs`.
void file_records(const Graph& graph, Pockets& pockets, Thinner& thinner, ClosedPatches& closed);

}  // namespace patchcensus::fold
