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
//       bool is_sound(const State&) const;       // Only if a worker's bad one could do harm.
//       void finish(const State&, const FinishedPatch&, std::span<double> values) const;
//     };
//
// No tiling may show in a state. So round each real term once, from the whole map's coordinates,
// and from then on add integers. A measure that needs no state has only `finish`, without one.
// One that adds up its neighbours has meet(State&, const Neighbour&) in place of `of` and
// `plainly`.
#pragma once

#include <boost/container/small_vector.hpp>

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
  void keep(MeasureStates& states, std::span<const uint32_t> places,
            const Rect& rect) const override {
    keep_only(places, slots(states));
    for (Slot& each : slots(states)) {
      if constexpr (requires { rules_.forget(each.state, rect); }) rules_.forget(each.state, rect);
    }
  }
  void meet(At to, const Neighbour& neighbour) const override {
    if constexpr (sums_neighbours) rules_.meet(state(to), neighbour);
  }
  void finish(At at, const FinishedPatch& patch, std::span<double> values) const override {
    rules_.finish(state(at), patch, values);
  }
  void measure_whole(const PatchPiece& piece, const FinishedPatch& patch,
                     std::span<double> values) const override {
    if constexpr (!sums_neighbours) rules_.finish(rules_.of(piece), patch, values);
  }
  void write(Writer& out, const MeasureStates& states) const override {
    for (const Slot& each : static_cast<const States&>(states).all) write_fields(out, each.state);
  }
  void read(Reader& in, MeasureStates& states) const override {
    for (Slot& each : slots(states)) {
      read_fields(in, each.state);
      if constexpr (requires { rules_.is_sound(each.state); })
        in.require(rules_.is_sound(each.state));
    }
  }

 private:
  using State = typename Rules::State;
  static constexpr bool sums_neighbours = requires { &Rules::meet; };

  struct Slot {
    State state{};
    bool is_blank = true;
  };

  // With small tiles most columns hold a few states, and allocating them took 40% of the time.
  struct States final : MeasureStates {
    explicit States(size_t count) : all(count) {}

    boost::container::small_vector<Slot, 4> all;
  };

  static auto& slots(MeasureStates& states) { return static_cast<States&>(states).all; }
  static State& state(At at) { return slots(at.states)[at.index].state; }

  // Most patches have one piece, which needs no combining.
  void absorb(At to, State more, int64_t shift_cols) const {
    if constexpr (requires { rules_.shift(more, shift_cols); }) {
      if (shift_cols != 0) rules_.shift(more, shift_cols);
    }
    bool& is_blank = slots(to.states)[to.index].is_blank;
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
