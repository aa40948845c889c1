// Metrics of diversity and mixing: entropies of the classes' areas and of their adjacencies.
#include <numbers>
#include <numeric>

#include "metrics/catalogue.h"

namespace patchcensus {
namespace {

double sum_of(const std::vector<double>& values) {
  return std::accumulate(values.begin(), values.end(), 0.0);
}

// In natural units. A sum without terms is zero.
double entropy(const std::vector<double>& weights) {
  const double total = sum_of(weights);
  double sum = 0;
  for (const double weight : weights) {
    if (weight > 0) sum -= weight / total * portable_log(weight / total);
  }
  return sum;
}

template <class Weight>
double entropy_of_classes(const Landscape& land, Weight weight_of) {
  std::vector<double> weights;
  weights.reserve(land.classes.size());
  for (const Subject& each : land.classes) weights.push_back(weight_of(each));
  return weights.empty() ? undefined : entropy(weights);
}

template <class Weight>
double entropy_of_pairs(const Landscape& land, Weight weight_of) {
  std::vector<double> weights;
  weights.reserve(land.classes.size() * land.classes.size());
  for (size_t i = 0; i < land.classes.size(); ++i) {
    for (size_t k = 0; k < land.classes.size(); ++k) weights.push_back(weight_of(i, k));
  }
  return weights.empty() ? undefined : entropy(weights);
}

double interspersion(const Subject& subject, const Landscape& land) {
  const double m = land.richness();
  if (m < 3 || subject.inner_edge.faces == 0) return undefined;
  if (subject.code) {
    // Only its own row of the table: with 250 classes, the whole table for each took 0.1 s a
    // region.
    std::vector<double> others = subject.neighbours;
    others[std::ranges::find(land.classes, subject.code, &Subject::code) - land.classes.begin()] =
        0;
    return 100 * entropy(others) / portable_log(m - 1);
  }
  const double mixing = entropy_of_pairs(
      land, [&](size_t i, size_t k) { return i < k ? land.classes[i].neighbours[k] : 0; });
  return 100 * mixing / portable_log(m * (m - 1) / 2);
}

double contagion(const Subject& /*whole*/, const Landscape& land) {
  if (land.richness() < 2) return undefined;
  std::vector<double> scale;
  for (const Subject& each : land.classes) {
    const double pairs = sum_of(each.neighbours);
    const double by_area = pairs > 0 ? land.share_of_cells(each) / pairs : 0;
    scale.push_back(land.size_metrics.follows_fragstats() ? by_area : 1);
  }
  const double mixing = entropy_of_pairs(
      land, [&](size_t i, size_t k) { return scale[i] * land.classes[i].neighbours[k]; });
  return 100 * (1 - mixing / (2 * portable_log(land.richness())));
}

double marginal_bits(const Subject& /*whole*/, const Landscape& land) {
  return entropy_of_classes(land, [](const Subject& each) { return sum_of(each.neighbours); }) /
         std::numbers::ln2;
}

double joint_bits(const Subject& /*whole*/, const Landscape& land) {
  return entropy_of_pairs(land, [&](size_t i, size_t k) { return land.classes[i].neighbours[k]; }) /
         std::numbers::ln2;
}

double conditional_bits(const Subject& whole, const Landscape& land) {
  return joint_bits(whole, land) - marginal_bits(whole, land);
}

double mutual_bits(const Subject& whole, const Landscape& land) {
  return marginal_bits(whole, land) - conditional_bits(whole, land);
}

double relative_mutual(const Subject& whole, const Landscape& land) {
  const double marginal = marginal_bits(whole, land);
  return marginal == 0 ? 1 : mutual_bits(whole, land) / marginal;
}

double richness(const Subject& /*whole*/, const Landscape& land) {
  return land.richness();
}

double richness_density(const Subject& /*whole*/, const Landscape& land) {
  return 100 * land.richness() / land.hectares();
}

double relative_richness(const Subject& /*whole*/, const Landscape& land) {
  const auto& most = land.options.max_classes;
  return most ? 100 * land.richness() / static_cast<double>(*most) : undefined;
}

double shannon(const Subject& /*whole*/, const Landscape& land) {
  return entropy_of_classes(
      land, [](const Subject& each) { return static_cast<double>(each.totals.size()); });
}

double shannon_evenness(const Subject& whole, const Landscape& land) {
  return shannon(whole, land) / (land.richness() > 1 ? portable_log(land.richness()) : 1);
}

double sum_of_squared_shares(const Landscape& land) {
  double sum = 0;
  for (const Subject& each : land.classes) {  // The shares leave out background, and add up to 1.
    const double share =
        static_cast<double>(each.totals.size()) / static_cast<double>(land.whole.totals.size());
    sum += share * share;
  }
  return sum;
}

double simpson(const Subject& /*whole*/, const Landscape& land) {
  return land.classes.empty() ? undefined : 1 - sum_of_squared_shares(land);
}

double simpson_evenness(const Subject& whole, const Landscape& land) {
  return simpson(whole, land) / (1 - 1 / land.richness());
}

double modified_simpson(const Subject& /*whole*/, const Landscape& land) {
  return land.classes.empty() ? undefined : -portable_log(sum_of_squared_shares(land));
}

double modified_evenness(const Subject& whole, const Landscape& land) {
  if (land.richness() < 2) return undefined;
  return modified_simpson(whole, land) / portable_log(land.richness());
}

}  // namespace

std::vector<Metric> diversity_metrics() {
  using enum Level;
  return {
      {"iji", both, "%", "interspersion",
       "How evenly edge is shared among the other classes, or among all pairs of classes. "
       "Undefined below 3 classes.",
       interspersion},
      {"contag", of_landscape, "%", "contagion",
       "How far adjacencies, weighted by class area, fall short of being fully mixed. Undefined "
       "below 2 classes.",
       contagion},
      {"ent", of_landscape, "bit", "marginal entropy",
       "The entropy of one cell's class in a pair of neighbours.", marginal_bits},
      {"joinent", of_landscape, "bit", "joint entropy",
       "The entropy of both classes in a pair of neighbours.", joint_bits},
      {"condent", of_landscape, "bit", "conditional entropy", "joinent less ent.",
       conditional_bits},
      {"mutinf", of_landscape, "bit", "mutual information", "ent less condent.", mutual_bits},
      {"relmutinf", of_landscape, "", "relative mutual information",
       "mutinf over ent; 1 for a single class.", relative_mutual},
      {"pr", of_landscape, "", "richness", "The number of classes present.", richness},
      {"prd", of_landscape, "per 100 ha", "richness density", "Classes for each 100 ha.",
       richness_density, true},
      {"rpr", of_landscape, "%", "relative richness",
       "Classes present, as a share of those possible. Needs --max-classes.", relative_richness},
      {"shdi", of_landscape, "", "Shannon diversity", "-ΣP ln P over the classes' shares P.",
       shannon},
      {"shei", of_landscape, "", "Shannon evenness", "shdi over ln(pr); 0 for a single class.",
       shannon_evenness},
      {"sidi", of_landscape, "", "Simpson diversity", "1 - ΣP² over the classes' shares P.",
       simpson},
      {"siei", of_landscape, "", "Simpson evenness", "sidi over 1 - 1/pr.", simpson_evenness},
      {"msidi", of_landscape, "", "modified Simpson diversity",
       "-ln ΣP² over the classes' shares P.", modified_simpson},
      {"msiei", of_landscape, "", "modified Simpson evenness", "msidi over ln(pr).",
       modified_evenness},
  };
}

}  // namespace patchcensus
