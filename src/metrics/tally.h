// Turns a stream of findings into totals.
//
// Measuring a patch takes two logarithms, a root and some wide products. But a third of all patches
// are single cells, and most others repeat a few hundred patch sizes. So small patch sizes are only
// counted, in a table, and each is measured once when the totals are taken.
#pragma once

#include <memory>
#include <optional>

#include "grid/patch_batch.h"
#include "metrics/median_search.h"
#include "metrics/size_batch.h"
#include "metrics/totals.h"

namespace patchcensus {

class Tally {
 public:
  // For medians, it fills the histograms of `search` if that is set. `verify` has none, and has it
  // list every value instead.
  Tally(const SizeMetrics& size_metrics, bool for_medians, const MedianSearch* search = nullptr);

  // The short cuts point into this tally's own maps, so a copy would add to the original.
  Tally(const Tally&) = delete;
  Tally& operator=(const Tally&) = delete;

  // Empties `findings`.
  void absorb(Findings& findings);
  void absorb(const PatchBatch& batch);

  // Counts patches that were measured beforehand, under FRAGSTATS's convention and for the cells
  // that sums_for() gives. Requires: none of them is among the largest of its class.
  void absorb_sums(Code code, const ClassTotals& totals, uint64_t digest) {
    class_of(code).totals += totals;
    add_to_digest(code, digest);
  }
  // Null if it takes no such sums.
  [[nodiscard]] const CellSize* sums_for() const {
    const bool takes = !for_size_medians_ && size_metrics_.follows_fragstats();
    return takes ? &size_metrics_.cell() : nullptr;
  }

  // Counts one value of each patch for all_measures()[measure].
  void absorb(const PatchList& patches, size_t column, size_t measure, bool for_median);

  void absorb_group(Code code, Uint128 size);

  [[nodiscard]] size_t class_count() const { return classes_.size(); }

  // The totals so far. The tally then starts afresh.
  [[nodiscard]] Totals take();

 private:
  struct OfClass {
    ClassTotals totals;
    std::vector<uint32_t> repeats;  // By patch size. It gains rows as the class has more patches.
    std::vector<RepeatedPatchSize> waiting;  // To be measured together.
    uint64_t patches_seen = 0;               // Since the repeats were last emptied.
    ValueCounter::Targets targets;           // In a search.
    std::vector<MeasureTotals> measured;     // By measure.
  };
  struct KnownClass {
    Code code = no_data;
    OfClass* tally = nullptr;
  };
  struct KnownEdge {
    std::pair<Code, Code> codes{no_data, no_data};
    EdgeFaces* faces = nullptr;
  };

  void add_to_digest(Code code, uint64_t terms) {
    rest_.digest += code == background_code ? 0 : terms;
  }
  OfClass& class_of(Code code);
  EdgeFaces& edge_of(std::pair<Code, Code> codes);
  void count_patch_sizes(const PatchBatch& batch);
  void expect_patches(OfClass& tally, size_t count);
  void add_patch(const Patch& patch);
  void note_for_medians(OfClass& tally, const PatchSize& patch_size, uint64_t times);
  void count_core_values();
  void add_patch_sizes(OfClass& tally, std::span<const RepeatedPatchSize> patch_sizes);
  void measure_waiting(OfClass& tally);
  void flush(OfClass& tally);

  SizeMetrics size_metrics_;
  bool for_size_medians_;
  bool for_core_medians_;
  std::optional<ValueCounter> values_;
  std::map<Code, OfClass> classes_;
  Totals rest_;  // All but the classes.

  // Short cuts into the maps.
  std::array<KnownClass, 256> known_classes_;
  std::array<KnownEdge, 1024> known_edges_;
};

}  // namespace patchcensus
