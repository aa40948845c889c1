// PROX, SIMI and CONNECT: sums over the other patches within the job's radius of a patch.
// measuring/halo.h finds those.
#include "metrics/measure_of.h"

namespace patchcensus {
namespace {

constexpr double term_scale = 0x1p40;

// An ocean seen from beside a pole at 10 m gives 2^81. A sum that reaches this is too large to
// hold, and stays there whatever the order of its terms.
constexpr double too_large = 0x1p85;
constexpr auto too_large_sum = static_cast<Int128>(too_large * term_scale);

template <double (*Term)(const MeasureContext&, const Neighbour&)>
struct SumOverNeighbours {
  const MeasureContext& job;

  struct State {
    Int128 sum = 0;

    auto fields() { return std::tie(sum); }
  };

  void meet(State& state, const Neighbour& neighbour) const {
    combine(state, {to_fixed_point(std::min(Term(job, neighbour), too_large), term_scale)});
  }
  static void combine(State& state, const State& more) {
    state.sum = std::min(state.sum + more.sum, too_large_sum);
  }
  static void finish(const State& state, const FinishedPatch& /*patch*/, std::span<double> values) {
    if (state.sum < too_large_sum) values[0] = static_cast<double>(state.sum) / term_scale;
  }
};

double area_over_distance(const MeasureContext& job, const Neighbour& neighbour) {
  const double metres = job.ruler.metres(neighbour.squared);
  // Only a map that is over 360 degrees wide has two patches in one place, and they are one.
  if (metres == 0) return 0;
  return 10'000 * area_ha(job.sizes.cell(), neighbour.patch.size) / (metres * metres);
}

double proximity(const MeasureContext& job, const Neighbour& neighbour) {
  return neighbour.patch.code == neighbour.own_code ? area_over_distance(job, neighbour) : 0;
}

double similarity(const MeasureContext& job, const Neighbour& neighbour) {
  const auto& weights = job.options.similarity;
  const auto named = weights.find(std::minmax(neighbour.own_code, neighbour.patch.code));
  return named == weights.end() ? proximity(job, neighbour)
                                : named->second * area_over_distance(job, neighbour);
}

double one_if_alike(const MeasureContext& /*job*/, const Neighbour& neighbour) {
  return neighbour.patch.code == neighbour.own_code ? 1 : 0;
}

// Each pair is counted from both of its ends, in the numerator and in the denominator alike.
double connectance(const Subject& subject, const Landscape& land) {
  const size_t measure = find_measure("connect").value();
  if (!subject.measured.contains(measure)) return undefined;
  double pairs = 0;
  for (const Subject& each : land.classes) {
    const auto patches = static_cast<double>(each.totals.patches);
    if (!subject.code || subject.code == each.code) pairs += patches * (patches - 1);
  }
  const auto links = static_cast<double>(subject.measured.at(measure).spread.sum);
  return pairs == 0 ? 0 : 100 * links / pairs;
}

}  // namespace

std::vector<MeasureKind> proximity_measures() {
  // A neighbour may be an ocean, so these statistics keep fewer places than others.
  constexpr double scale = 0x1p32;
  return {
      {.name = "prox",
       .title = "proximity",
       .definition = "the sum of area over squared distance, in m² and m, for the other patches "
                     "of a patch's class within --radius",
       .why_null = "it is over 10²⁵, which is too large to hold",
       .option = "radius",
       .needs_metres = true,
       .scale = scale,
       .needs = {.cells = true, .whole_patches = true, .neighbours = true},
       .make = make_measure<SumOverNeighbours<proximity>>},
      {.name = "simi",
       .title = "similarity",
       .definition =
           "a patch's prox with the patches of other classes too, weighted by --similarity",
       .why_null = "it is over 10²⁵, which is too large to hold",
       .option = "radius",
       .needs_metres = true,
       .scale = scale,
       .needs = {.cells = true, .whole_patches = true, .neighbours = true, .similar_classes = true},
       .make = make_measure<SumOverNeighbours<similarity>>},
      {.name = "connect",
       .columns = {"neighbours"},
       .title = "neighbours",
       .definition = "the number of other patches of a patch's class within --radius",
       .option = "radius",
       .has_statistics = false,
       .total = Metric{"connect", Level::both, "%", "connectance",
                       "The share of the pairs of patches of one class that lie within --radius of "
                       "each other.",
                       connectance},
       .scale = 1,
       .needs = {.cells = true, .whole_patches = true, .neighbours = true},
       .make = make_measure<SumOverNeighbours<one_if_alike>>}};
}

}  // namespace patchcensus
