// What remembered summaries save, in a process that stays as a worker does. It has one thread.
//
//     reuse FOLDER SHAPES LEGEND JOBS [JSON]
//
// FOLDER is an imported map. SHAPES is `whole`, `districts` or `grid`, which every job repeats, or
// `windows`, `polygons`, `towns` or `farms`, which are new each time. LEGEND is `none`, `habitat`,
// `new` or `new-habitat`. JSON has further options, such as {"no_reuse": true}.
// It prints each job's processor time in ms, and last the mean of the later half.
#include <numbers>
#include <numeric>
#include <random>

#include "analyses/analysis.h"
#include "analyses/open_inputs.h"
#include "analyses/regions/across_borders.h"
#include "analyses/run_locally.h"
#include "base/memo.h"
#include "census/imported_map.h"
#include "census/landmarks.h"
#include "census/reuse.h"
#include "cli/keep_freed_memory.h"
#include "packed/chores.h"

namespace patchcensus {
namespace {

using Dice = std::mt19937_64;

double between(double least, double most, Dice& dice) {
  return std::uniform_real_distribution(least, most)(dice);
}

Json reclass_for(const std::string& legend, const std::vector<Code>& classes, Dice& dice) {
  Json reclass = Json::object();
  for (size_t i = 0; legend != "none" && i < classes.size(); ++i) {
    const Code other = dice() % 4 == 0 ? classes[dice() % classes.size()] : classes[i];
    const bool is_habitat = legend == "habitat" ? i % 3 == 0 : dice() % 3 == 0;
    reclass[std::to_string(classes[i])] = legend == "new" ? other : Code{is_habitat};
  }
  return reclass;
}

Region star(double radius, const Shape& map, Dice& dice) {
  const Vertex centre{between(radius, static_cast<double>(map.cols) - radius, dice),
                      between(radius, static_cast<double>(map.rows) - radius, dice)};
  Ring ring;
  for (int i = 0; i < 12; ++i) {
    const double reach = radius * between(0.7, 1, dice);
    const double angle = i * std::numbers::pi / 6;
    ring.push_back({centre.x + reach * std::cos(angle), centre.y + reach * std::sin(angle)});
  }
  ring.push_back(ring.front());
  return {"star", {{ring}}};
}

// Slanted squares that cover the map.
std::vector<Region> districts(const Shape& map) {
  constexpr int64_t side = 6300;
  const auto corner = [](int64_t x, int64_t y) {
    return Vertex{static_cast<double>(x * side + y * 700), static_cast<double>(y * side - x * 700)};
  };
  std::vector<Region> all;
  for (int64_t y = 0; y <= map.rows / side + 1; ++y) {
    for (int64_t x = -1; x <= map.cols / side; ++x) {
      const Ring ring{corner(x, y), corner(x + 1, y), corner(x + 1, y + 1), corner(x, y + 1),
                      corner(x, y)};
      all.push_back({fmt::format("{},{}", x, y), {{ring}}});
    }
  }
  return all;
}

RegionSet regions_for(const std::string& shapes, const MapInfo& map, Dice& dice) {
  if (shapes == "grid") return RegionSet::grid(1000, map.rect());
  if (shapes == "districts") return {districts(map.shape), map.rect()};
  const double radius = shapes == "polygons" ? 4000 : shapes == "towns" ? 1000 : 20;
  return {{star(radius, map.shape, dice)}, map.rect()};
}

double ms_since(std::clock_t began) {
  return 1000.0 * static_cast<double>(std::clock() - began) / CLOCKS_PER_SEC;
}

// As a control node remembers them.
const std::string& landmarks_of(const Inputs& inputs) {
  static std::map<std::string, std::string> known;
  std::string& all = known[inputs.job.request.dump()];
  if (!all.empty()) return all;
  LeafWatch watch;
  const auto pass = pass_of_query_across_borders(
      inputs, asking_for_landmarks(inputs.frame().bounds, inputs.frame().bounds));
  all = pass.value()->run_locally(/*threads=*/1, watch).value().layers.front().document;
  fmt::print("({} kB of landmarks) ", all.size() / 1000);
  return all;
}

double ms_of_job(const std::shared_ptr<const PackedMap>& map, const std::string& shapes,
                 Json request, Dice& dice) {
  const auto [cols, rows] = map->info().shape;
  if (shapes == "windows") {
    request["window"] = {dice() % (cols / 2), dice() % (rows / 2), cols / 2, rows / 2};
  } else if (shapes != "whole") {
    request["region_field"] = "name";
  }
  auto set = std::make_shared<const RegionSet>(regions_for(shapes, map->info(), dice));
  const std::clock_t began = std::clock();
  Inputs inputs =
      open_inputs(read_job(request).value(), {map}, [&](auto&, auto&) { return set; }).value();
  inputs.is_query = true;
  if (inputs.job.crosses_borders() && !may_reuse(inputs.job)) {
    LeafWatch watch;
    for (Outcome outcome{.next_pass = ""}; outcome.next_pass;) {
      const auto pass = pass_of_query_across_borders(inputs, *outcome.next_pass).value();
      outcome = pass->run_locally(/*threads=*/1, watch).value();
    }
    return ms_since(began);
  }
  if (inputs.job.crosses_borders())
    inputs.landmarks = landmarks_for(set->bounds(), landmarks_of(inputs));
  run_locally(std::move(inputs), /*threads=*/1).value();
  return ms_since(began);
}

int run(const std::vector<std::string>& words) {
  if (words.size() < 4) return fmt::print(stderr, "See the head of bench/reuse.cpp.\n"), 2;
  keep_freed_memory();
  const std::shared_ptr<PackedMap> map =
      open_imported_map(open_store({.location = words[0]}).value(), "", cache_of_folder(words[0]),
                        MissingIndex::build)
          .value();
  Memo blocks(256 << 20);
  const auto chores = std::make_shared<Chores>();
  map->join_worker({.memory = &blocks, .chores = chores});
  Dice dice(1);
  const int jobs = std::stoi(words[3]);
  double later_ms = 0;
  for (int job = 0; job < jobs; ++job) {
    Json request = words.size() > 4 ? Json::parse(words[4]) : Json::object();
    request["reclass"] = reclass_for(words[2], map->manifest().classes, dice);
    const double ms = ms_of_job(map, words[1], std::move(request), dice);
    fmt::print("{:.1f} ", ms);
    const std::clock_t began = std::clock();
    size_t done = 0;
    for (; const auto chore = chores->take(); ++done) chore->work();
    if (done > 0) fmt::print("(+{:.0f} for {} folds) ", ms_since(began), done);
    later_ms += job >= jobs / 2 ? ms : 0;
  }
  const int later_jobs = jobs - jobs / 2;
  fmt::print("\n{:.2f} ms a job, with {} kB remembered\n", later_ms / later_jobs,
             process_memo().held_bytes() / 1000);
  return 0;
}

}  // namespace
}  // namespace patchcensus

int main(int argc, char** argv) {
  return patchcensus::run({argv + 1, argv + argc});
}
