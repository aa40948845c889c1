// The pass down the tree, from the root to the leaves.
//
// In one pass, each lead keeps the summaries of its parts in the store. A later pass has the same
// parts. There each lead reads those summaries and the facts about the patches on its own rim, and
// stores the facts for each part's rim before it publishes the parts. census/descent.h goes on
// from a leaf to its tiles. docs/internals/formats.md gives the layouts.
//
// A key decides its object's bytes, so attempts cannot contradict each other, even with other
// plans.
#pragma once

#include "analyses/inputs.h"
#include "base/fields.h"
#include "merge/hand_down.h"

namespace patchcensus {

// A job without regions has one landscape, whose number is zero.
template <class T>
using ByRegion = std::map<uint32_t, T>;

[[nodiscard]] inline std::vector<ByRegion<Summary>> as_one_landscape(
    const std::vector<Summary>& parts) {
  std::vector<ByRegion<Summary>> summaries;
  summaries.reserve(parts.size());
  for (const Summary& part : parts) summaries.push_back({{0, part}});
  return summaries;
}

// Every method blocks. An object that is missing or altered is Problem::damaged.
class KeptTree {
 public:
  // `run` holds the summary of every leaf in memory, so it limits the number of leaves. The rims of
  // 16 x 16 leaves are 16 times as long as the map's own rim.
  static constexpr uint64_t local_leaves = 256;

  // `inputs` are those of the pass that keeps the summaries. `name` tells a job's trees apart.
  KeptTree(Inputs inputs, const std::string& name);

  [[nodiscard]] Result<> keep(const std::vector<Part>& parts,
                              const std::vector<ByRegion<Summary>>& summaries) const;
  [[nodiscard]] Result<std::vector<ByRegion<Summary>>> kept(const std::vector<Part>& parts) const;

  // The same for summaries of another kind.
  [[nodiscard]] Result<> keep_bytes(const std::vector<Part>& parts,
                                    const std::function<void(Writer&)>& write_body) const {
    return store(summaries_key(parts), write_body);
  }
  [[nodiscard]] Result<> read_kept_bytes(const std::vector<Part>& parts,
                                         const std::function<void(Reader&)>& read_body) const {
    return load(summaries_key(parts), read_body);
  }

  // A lead's step. `facts_of_closed` is also told the frame of the landscape in hand.
  template <class Fact>
  [[nodiscard]] Result<> hand_down(
      const std::vector<Part>& parts,
      const std::function<FactsOfClosed<Fact>(const Frame&)>& facts_of_closed) const {
    if (parts.size() == 1) return {};
    TRY_ASSIGN(auto own, rim<Fact>(rect_of(parts)));
    TRY_ASSIGN(auto landscapes, kept_by_region(parts));
    std::vector<ByRegion<std::vector<Fact>>> rims(parts.size());
    for (auto& [region, kept] : landscapes) {
      const Frame frame = frame_of(region);
      TRY_ASSIGN(auto facts,
                 patchcensus::hand_down<Fact>(std::move(own[region]), std::move(kept.summaries),
                                              kept.merges_after, frame, facts_of_closed(frame)));
      for (size_t i = 0; i < facts.size(); ++i) rims[kept.parts[i]][region] = std::move(facts[i]);
    }
    return put_rims(parts, rims);
  }

  // What was handed down to a leaf or a lead.
  template <class Fact>
  [[nodiscard]] Result<ByRegion<std::vector<Fact>>> rim(const Rect& rect) const {
    ByRegion<std::vector<Fact>> facts;
    if (rect == bounds_) return facts;
    TRY(load(rim_key(rect), [&](Reader& in) {
      for (size_t left = in.count(); left > 0; --left) read_fields(in, facts[in.number()]);
    }));
    return facts;
  }

  // `rims` has one for each part.
  template <class Fact>
  [[nodiscard]] Result<> put_rims(const std::vector<Part>& parts,
                                  const std::vector<ByRegion<std::vector<Fact>>>& rims) const {
    return store_each(parts, [&](size_t part, Writer& out) {
      out.number(rims[part].size());
      for (const auto& [region, of_region] : rims[part]) {
        out.number(region);
        write_fields(out, of_region);
      }
    });
  }

  // As much of them as the job covers.
  [[nodiscard]] Rect rect_of(const Part& part) const {
    return intersect(part.branch.rect, bounds_);
  }
  [[nodiscard]] Rect rect_of(const std::vector<Part>& parts) const {
    return box_around(rect_of(parts.front()), rect_of(parts.back()));
  }

 private:
  // The parts that one landscape reaches into.
  struct KeptLandscape {
    std::vector<size_t> parts;
    std::vector<Summary> summaries;
    std::vector<uint32_t> merges_after;
  };

  [[nodiscard]] Result<ByRegion<KeptLandscape>> kept_by_region(
      const std::vector<Part>& parts) const;
  [[nodiscard]] Frame frame_of(uint32_t region) const;
  [[nodiscard]] std::string rim_key(const Rect& rect) const;
  [[nodiscard]] std::string summaries_key(const std::vector<Part>& parts) const;
  [[nodiscard]] Result<> store(const std::string& key,
                               const std::function<void(Writer&)>& write_body) const;
  [[nodiscard]] Result<> store_each(const std::vector<Part>& parts,
                                    const std::function<void(size_t, Writer&)>& write_rim) const;
  [[nodiscard]] Result<> load(const std::string& key,
                              const std::function<void(Reader&)>& read_body) const;

  Inputs inputs_;
  std::string prefix_;
  Rect bounds_;
};

// What a scouting pass leaves as its Outcome::next_pass.
inline constexpr const char* after_scouting = "scouted";

// The tree of a job whose measures need whole patches. `inputs` are those of either pass.
[[nodiscard]] KeptTree scouted_tree(Inputs inputs);

// A lead's step in the second pass of such a job. It does nothing in any other pass.
[[nodiscard]] Result<> hand_down_scouted_facts(const Inputs& inputs,
                                               const std::vector<Part>& parts);

// What that step has left for a leaf. Nothing if the job has one pass.
[[nodiscard]] Result<ByRegion<std::vector<PatchFacts>>> scouted_facts(const Inputs& inputs,
                                                                      const Rect& leaf);

}  // namespace patchcensus
