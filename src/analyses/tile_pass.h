// The simplest kind of pass: each tile is handled by itself, and what the tiles find is added up.
// A tile may read any cells that it needs, such as a margin around itself.
//
// `Sums` is what they find. Let it hold integers, so that the order of adding cannot show. It needs
//
//     void add(const Sums& other);
//     void write(Writer& out) const;
//     static Sums read(Reader& in);
#pragma once

#include <variant>

#include "analyses/analysis.h"
#include "analyses/block_cuts.h"
#include "analyses/census/census_workload.h"

namespace patchcensus {

// Work that shows no progress for some seconds is taken to hang. So a slow tile tells of its cells
// as it finishes them. This fails if the work has been called off.
using TileProgress = std::function<Result<>(uint64_t cells)>;

[[nodiscard]] inline tl::unexpected<Error> malformed_answer() {
  return fail(Problem::failed, "A worker sent a malformed answer; please report this as a bug.");
}

template <class Sums>
struct TileAnswer {
  std::monostate summary;  // Neighbours need nothing of each other.
  Sums sums;
  OutputParts outputs;

  [[nodiscard]] std::string encode() const {
    Writer out;
    sums.write(out);
    write(out, outputs);
    return out.take();
  }

  [[nodiscard]] static Result<TileAnswer> decode(std::string_view bytes) {
    Reader in(bytes);
    TileAnswer answer{{}, Sums::read(in), read_output_parts(in)};
    if (in.finished()) return answer;
    return malformed_answer();
  }
};

// All of a reducer of such answers, except for its leaves.
template <class Sums>
class SumsReducer : public Reducer<TileAnswer<Sums>> {
 public:
  explicit SumsReducer(const Inputs& inputs) : outputs_(inputs.outputs) {}

  Result<std::monostate> join(std::monostate /*first*/, std::monostate /*second*/) final {
    return {};
  }

  Result<> add(TileAnswer<Sums> other) final {
    sums_.add(other.sums);
    outputs_.add(std::move(other.outputs));
    return {};
  }

  Result<TileAnswer<Sums>> take(std::monostate /*summary*/) final {
    TRY_ASSIGN(OutputParts parts, outputs_.finish());
    return TileAnswer<Sums>{{}, std::move(sums_), std::move(parts)};
  }

 protected:
  Sums sums_{};
  Outputs outputs_;
};

template <class Sums>
class TilePass : public Pass<TileAnswer<Sums>> {
 public:
  using Answer = TileAnswer<Sums>;

  TilePass(Inputs inputs, Cost cost) : inputs_(std::move(inputs)), cost_(cost) {}

  [[nodiscard]] WorkArea work_area(const PlanSettings& plan) const override {
    return tile_work_area(inputs_, bounds(), plan, static_cast<double>(cost_.per_cell));
  }

  [[nodiscard]] LocalCuts local_cuts(int /*threads*/) const override {
    return {bounds(), tile_shape(), /*from_corner=*/true, pack_side * pack_side};
  }

  [[nodiscard]] const char* activity() const override { return "Computing"; }

 protected:
  // A tile has about a million cells. If the job has outputs, it is made of whole blocks of a
  // raster. This is called from many threads at once, and perhaps again for the same tile.
  [[nodiscard]] virtual Result<> visit(const Rect& tile, Sums& sums, Outputs& outputs,
                                       const TileProgress& progress) const = 0;

  // The result, from the sums of all tiles. The warnings and `run` are added to it.
  [[nodiscard]] virtual Result<Json> report(const Sums& sums) const = 0;

  [[nodiscard]] Rect bounds() const override { return inputs_.frame().bounds; }

  [[nodiscard]] virtual Shape tile_shape() const {
    return painting_chunk(inputs_.chunk_shape(), {.block_side = inputs_.block_side()});
  }

  Inputs inputs_;

 private:
  class TileReducer final : public SumsReducer<Sums> {
   public:
    TileReducer(const TilePass& pass, LeafWatch& watch)
        : SumsReducer<Sums>(pass.inputs_), pass_(pass), watch_(watch) {}

    Result<std::monostate> leaf(const Rect& rect) override {
      uint64_t cells_left = 0;  // Of the tile.
      const TileProgress progress = [&](uint64_t cells) -> Result<> {
        if (watch_.should_stop()) return fail(Problem::failed, "It was called off.");
        watch_.add_progress(cells);
        cells_left -= cells;
        return {};
      };
      for (const Rect& tile : tiles_from_corner(rect, pass_.tile_shape())) {
        cells_left = tile.cell_count();
        TRY(pass_.visit(tile, this->sums_, this->outputs_, progress));
        TRY(progress(cells_left));
      }
      return {};
    }

   private:
    const TilePass& pass_;
    LeafWatch& watch_;
  };

  std::unique_ptr<Reducer<Answer>> make_reducer(LeafWatch& watch) const final {
    return std::make_unique<TileReducer>(*this, watch);
  }

  [[nodiscard]] bool stores_while_merging() const final { return false; }

  [[nodiscard]] std::string encode(const Answer& answer) const final { return answer.encode(); }
  Result<Answer> decode(const Rect& /*rect*/, std::string_view bytes) const final {
    return Answer::decode(bytes);
  }

  Result<Outcome> finish(Answer whole) const final {
    Outcome outcome;
    TRY_ASSIGN(outcome.document, report(whole.sums));
    add_warnings_and_run(outcome.document, inputs_.job, inputs_.map->info());
    for (const auto& [name, destination] : inputs_.outputs) {
      TRY(inputs_.complete_output(name, whole.outputs, outcome));
    }
    return outcome;
  }

  Cost cost_;
};

}  // namespace patchcensus
