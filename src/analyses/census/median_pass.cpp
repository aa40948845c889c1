#include "analyses/census/median_pass.h"

#include "grid/grid_bytes.h"
#include "metrics/totals_bytes.h"
#include "regions/layer.h"
#include "store/promised.h"

namespace patchcensus {
namespace {

constexpr FormatTag medians_tag = "PCmed001";
constexpr std::string_view later_pass = "medians";  // How its Outcome::next_pass begins.

// Ranges of more bytes than this go through the store, since every task would carry them.
constexpr size_t most_bytes_carried = 16 << 10;

// Each later pass may send this many times as much, so every search ends.
constexpr size_t growth = 8;

// For all the histograms of one landscape in one answer. A bound takes about 6 bytes.
size_t first_bounds_sent(const Inputs& inputs) {
  // A cluster that is set to cut small maps finely is a test, and should need later passes too.
  if (inputs.grain_side > 0) return 2 << 10;
  // From folds alone, a second pass costs less than answers that are large enough to save it.
  const bool reads_folds =
      inputs.job.uses_index() && inputs.map->index() != nullptr && !inputs.regions;
  return reads_folds ? 8 << 10 : 32 << 10;
}

std::string key_of(const Inputs& inputs, uint64_t checksum) {
  return fmt::format("{}{:016x}.medians", inputs.scratch, checksum);
}

// Objects are named by their checksums, so attempts cannot contradict each other.
Result<uint64_t> store(const Inputs& inputs, std::string_view body) {
  const std::string sealed = seal(medians_tag, body);
  TRY(inputs.store->put(key_of(inputs, seal_of(sealed)), sealed));
  return seal_of(sealed);
}

Result<> load(const Inputs& inputs, uint64_t checksum, const std::function<void(Reader&)>& read) {
  const auto decode = [&](std::string_view sealed) -> Result<> {
    TRY_ASSIGN(const std::string_view body, unseal(medians_tag, sealed));
    Reader in(body);
    if (in.require(seal_of(sealed) == checksum)) read(in);
    if (in.finished()) return {};
    return fail(Problem::damaged, "is not a well-formed part of this job");
  };
  return read_promised(*inputs.store, key_of(inputs, checksum), submit_again, decode);
}

bool is_settled(const Unsettled& landscape) {
  return still_sought(landscape.totals.medians).empty();
}

}  // namespace

void write(Writer& out, const std::vector<Unsettled>& landscapes) {
  out.number(landscapes.size());
  for (const Unsettled& each : landscapes) {
    out.number(each.region);
    write(out, each.box);
    write(out, each.totals, each.box);
    out.number(each.cells_inside);
  }
}

std::vector<Unsettled> read_unsettled(Reader& in) {
  std::vector<Unsettled> landscapes;
  for (size_t left = in.count(); left > 0 && in.ok(); --left) {
    Unsettled each{static_cast<uint32_t>(in.number_up_to(max_regions - 1)), read_rect(in)};
    each.totals = read_totals(in, each.box);
    each.cells_inside = in.number_up_to(each.box.cell_count());
    in.require(is_conserved({.rect = each.box}, each.totals));
    landscapes.push_back(std::move(each));
  }
  return landscapes;
}

Result<std::optional<MedianPass>> MedianPass::open(const Inputs& inputs, std::string_view carried) {
  std::vector<size_t> variables = inputs.job.median_variables();
  if (variables.empty()) return std::nullopt;
  MedianPass pass(inputs);
  if (carried.starts_with(later_pass)) {
    TRY(pass.read_carried(carried.substr(later_pass.size())));
  } else {
    pass.searches_.first.variables = std::move(variables);
    pass.bounds_sent_ = first_bounds_sent(inputs);
  }
  return pass;
}

Inputs MedianPass::needed() const {
  Inputs inputs = asked_;
  if (is_first()) return inputs;
  inputs.has_listed_patches = true;
  inputs.job = asked_.job.for_medians_of(searches_.first.variables);
  return inputs;
}

void MedianPass::thin_answer(Totals& totals) const {
  if (asked_.is_local) return;
  // Thin tails halve an answer. But PROX varies so much from place to place that its median often
  // lies in some task's tail, and a second pass over the cells costs more than large answers.
  if (is_first() && !asked_.job.measures.needs.cells) {
    for (auto& [key, histogram] : totals.values) histogram.thin_tails();
  }
  thin(totals.values, bounds_sent_);
}

Result<std::optional<std::string>> MedianPass::conclude(HeldBack& held) const {
  if (!is_first()) TRY(add_first_pass(held));
  if (std::ranges::all_of(held.landscapes, is_settled)) return std::nullopt;
  return carry(held);
}

// Only the medians of a later pass are kept.
Result<> MedianPass::add_first_pass(HeldBack& held) const {
  std::map<uint32_t, Totals> later;
  for (Unsettled& each : held.landscapes) later[each.region] = std::move(each.totals);
  TRY(load(asked_, held_back_, [&](Reader& in) {
    held.landscapes = read_unsettled(in);
    held.entries = read_region_entries(in);
  }));
  for (Unsettled& each : held.landscapes) {
    if (is_settled(each)) continue;
    const Totals& again = later[each.region];
    if (again.digest != each.totals.digest ||
        again.medians.size() != still_sought(each.totals.medians).size()) {
      return fail(Problem::failed,
                  "Two passes for medians found different patches. If the map did not change "
                  "meanwhile, please report this as a bug.");
    }
    for (const auto& [key, range] : again.medians) each.totals.medians[key] = range;
  }
  return {};
}

Result<std::string> MedianPass::carry(const HeldBack& held) const {
  Writer kept;
  write(kept, held.landscapes);
  write(kept, held.entries);
  TRY_ASSIGN(const uint64_t held_back, store(asked_, kept.take()));

  Writer ranges;
  std::set<size_t> variables;
  for (const Unsettled& each : held.landscapes) {
    const MedianRanges sought = still_sought(each.totals.medians);
    if (sought.empty()) continue;
    for (const auto& [key, range] : sought) variables.insert(key.second);
    Writer of_region;
    write(of_region, sought);
    ranges.number(each.region);
    ranges.text(of_region.take());  // A task skips the regions that it does not hold.
  }

  Writer out;
  out.raw(later_pass);
  out.number(bounds_sent_ * growth);
  out.fixed(held_back);
  out.number(variables.size());
  for (const size_t variable : variables) out.number(variable);
  const bool is_stored = ranges.size() > most_bytes_carried;
  out.number(is_stored ? 1 : 0);
  if (is_stored) {
    TRY_ASSIGN(const uint64_t checksum, store(asked_, ranges.take()));
    out.fixed(checksum);
  } else {
    out.raw(ranges.take());
  }
  return out.take();
}

Result<> MedianPass::read_carried(std::string_view carried) {
  Reader in(carried);
  searches_.is_first_pass = false;
  MedianSearch& common = searches_.first;
  bounds_sent_ = in.number();
  common.bounds_held = std::max(common.bounds_held, bounds_sent_);
  held_back_ = in.fixed<uint64_t>();
  common.variables.resize(in.number_up_to(variable_count));
  for (size_t& variable : common.variables) variable = in.number_up_to(variable_count - 1);

  const auto read_ranges = [&](Reader& ranges) {
    while (!ranges.at_end()) {
      const auto region = static_cast<uint32_t>(ranges.number_up_to(max_regions - 1));
      Reader of_region(ranges.text());
      if (asked_.regions && !asked_.regions->holds(region)) continue;
      (searches_.later[region] = common).ranges = read_median_ranges(of_region);
      ranges.require(of_region.finished());
    }
  };
  if (in.number_up_to(1) == 1) {
    TRY(load(asked_, in.fixed<uint64_t>(), read_ranges));
  } else {
    read_ranges(in);
  }
  if (in.finished() && (asked_.regions || searches_.in(0) != nullptr)) return {};
  return fail(Problem::failed, "A task to find medians is malformed; please report this as a bug.");
}

}  // namespace patchcensus
