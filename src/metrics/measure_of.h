// How to write a measure. metrics/measures/centroid.cpp is a short example.
//
//     struct Example {
//       const MeasureContext& job;
//
//       struct State {                           // Its default stands for no cells at all.
//         Uint128 sum = 0;
//         auto fields() { return std::tie(sum); }
//       };
//       State of(const PatchPiece&) const;
//       State plainly(const PlainPatch&) const;  // The slow, obvious twin, for `verify`.
//       void combine(State&, const State&) const;
//       void shift(State&, int64_t cols) const;  // Only if the state holds columns.
//       void forget(State&, const Rect&) const;  // Only if it holds what merges make needless.
//       void finish(const State&, const FinishedPatch&, std::span<double> values) const;
//     };
//
// No tiling may show in a state. So round each real term once, from the whole map's coordinates,
// and from then on add integers. A measure that needs no state has only `finish`, without one.
// One that adds up its neighbours has meet(State&, const Neighbour&) in place of `of` and
// `plainly`.
#pragma once

#include "base/fields.h"
#include "metrics/measure.h"

namespace patchcensus {

template <class Rules>
class MeasureWithState final : public Measure {
 public:
  explicit MeasureWithState(const MeasureContext& context) : rules_{context} {}

  [[nodiscard]] std::unique_ptr<MeasureStates> blank_states(size_t count) const override {
    return std::make_unique<States>(count);
  }
  void add(At to, const PatchPiece& piece, int64_t shift_cols) const override {
    if constexpr (!sums_neighbours) absorb(to, rules_.of(piece), shift_cols);
  }
  void combine(At to, At from, int64_t shift_cols) const override {
    absorb(to, state(from), shift_cols);
  }
  void add_plainly(At to, const PlainPatch& patch) const override {
    if constexpr (!sums_neighbours) state(to) = rules_.plainly(patch);
  }
  void keep(At to, At from, const Rect& rect) const override {
    if constexpr (requires { rules_.forget(state(from), rect); }) rules_.forget(state(from), rect);
    absorb(to, std::move(state(from)), 0);
  }
  void meet(At to, const Neighbour& neighbour) const override {
    if constexpr (sums_neighbours) rules_.meet(state(to), neighbour);
  }
  void finish(At at, const FinishedPatch& patch, std::span<double> values) const override {
    rules_.finish(state(at), patch, values);
  }
  void write(Writer& out, const MeasureStates& states) const override {
    for (const State& each : static_cast<const States&>(states).all) write_fields(out, each);
  }
  void read(Reader& in, MeasureStates& states) const override {
    for (State& each : static_cast<States&>(states).all) read_fields(in, each);
  }

 private:
  using State = typename Rules::State;
  static constexpr bool sums_neighbours = requires { &Rules::meet; };

  struct States final : MeasureStates {
    explicit States(size_t count) : all(count), is_blank(count, true) {}

    std::vector<State> all;
    std::vector<bool> is_blank;
  };

  static State& state(At at) { return static_cast<States&>(at.states).all[at.index]; }

  // Most patches have one piece, which needs no combining.
  void absorb(At to, State more, int64_t shift_cols) const {
    if constexpr (requires { rules_.shift(more, shift_cols); }) {
      if (shift_cols != 0) rules_.shift(more, shift_cols);
    }
    auto is_blank = static_cast<States&>(to.states).is_blank[to.index];
    if (is_blank) {
      state(to) = std::move(more);
    } else {
      rules_.combine(state(to), more);
    }
    is_blank = false;
  }

  Rules rules_;
};

// Gives a measure that has only `finish` an empty state.
template <class Rules>
struct WithEmptyState {
  explicit WithEmptyState(const MeasureContext& context) : rules{context} {}

  struct State {
    static auto fields() { return std::tie(); }
  };
  static State of(const PatchPiece& /*piece*/) { return {}; }
  static State plainly(const PlainPatch& /*patch*/) { return {}; }
  static void combine(State& /*state*/, const State& /*other*/) {}
  void finish(const State& /*state*/, const FinishedPatch& patch, std::span<double> values) const {
    rules.finish(patch, values);
  }

  Rules rules;
};

// For MeasureKind::make.
template <class Rules>
std::unique_ptr<Measure> make_measure(const MeasureContext& context) {
  if constexpr (requires { typename Rules::State; }) {
    return std::make_unique<MeasureWithState<Rules>>(context);
  } else {
    return std::make_unique<MeasureWithState<WithEmptyState<Rules>>>(context);
  }
}

}  // namespace patchcensus
