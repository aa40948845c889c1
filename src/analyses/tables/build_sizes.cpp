#include "analyses/tables/build_sizes.h"

#include <numeric>
#include <random>

#include "census/halve.h"
#include "census/job.h"
#include "merge/merge.h"
#include "tables/folder.h"
#include "tables/whole_patches.h"

namespace patchcensus::tables {
namespace {

// A larger network is joined again whenever it is needed.
constexpr uint64_t most_bytes_kept = 2 << 20;

// A query reads this for each pack and year. Real land takes a fiftieth of it.
constexpr uint64_t most_bytes_of_a_pack = 4 << 20;

class SizesBuilder {
 public:
  SizesBuilder(const IndexInputs& inputs, const TablePlan& plan, const Unit& unit, int levels_below,
               LeafWatch& watch)
      : inputs_(inputs),
        map_(*inputs.maps.front()),
        head_(plan.head),
        unit_(unit),
        grouping_(head_.groupings[unit.grouping]),
        has_packs_(levels_below == 0),
        step_(has_packs_ ? head_.pack_side : head_.side_of(levels_below - 1)),
        watch_(watch),
        frame_(Job().frame(map_.info())),
        codes_(grouping_.size()) {
    std::mt19937_64 dice(head_.seed_of(0, unit.grouping, unit.rect));
    frame_.rule =
        grouping_.only_rule.value_or(dice() % 2 == 0 ? Connectivity::four : Connectivity::eight);
    std::iota(codes_.begin(), codes_.end(), 0);
    for (Code& code : codes_) code = grouping_.merges() ? static_cast<Code>(dice() % 3) : code;
  }

  Result<> build() {
    const Rect& rect = unit_.rect;
    if (has_packs_) {
      TRY_ASSIGN(std::vector<Network> packs, load(Networks::of_packs, rect));
      for (Network& pack : packs) kept_[to_string(pack.hubs.rect)] = std::move(pack);
    }
    if (rect != frame_.bounds) {
      TRY_ASSIGN(const std::vector<Network> given, load(Networks::handed_down, rect));
      return descend(given.at(1), summarize(given.at(0)));
    }
    const Network nothing{.hubs = {rect}};
    if (!frame_.wraps) return descend(nothing, nothing.hubs);
    TRY_ASSIGN(const Network all, inside_of(rect));
    return descend(grouping_.merges() ? outside_of_landscape(all, frame_) : nothing,
                   wholes_of_landscape(summarize(all), frame_));
  }

 private:
  [[nodiscard]] Summary summarize(const Network& network) const {
    Findings closed;
    return summary_of(network, codes_, frame_, closed);
  }

  Result<std::vector<Network>> load(Networks kind, const Rect& rect) const {
    const std::string key = inputs_.folder + Head::name_of(kind, unit_.grouping, rect);
    TRY_ASSIGN(const std::string object, inputs_.store->get(key));
    auto networks = decode_networks(object, frame_.bounds, grouping_,
                                    head_.seed_of(kind, unit_.grouping, rect));
    if (!networks) return fail(Problem::damaged, "The table {} is damaged.", key);
    return std::move(*networks);
  }

  Result<Network> inside_of_square(const Rect& rect) const {
    const std::string key = inputs_.folder + head_.name_of(0, unit_.grouping, rect);
    TRY_ASSIGN(const std::string object, inputs_.store->get(key));
    auto folded =
        decode_without_entries(object, rect, grouping_, head_.seed_of(0, unit_.grouping, rect));
    if (!folded) return fail(Problem::damaged, "The table {} is damaged.", key);
    return std::move(folded->network);
  }

  Result<Network> inside_of(const Rect& rect) {
    if (watch_.should_stop()) return fail(Problem::failed, "It was called off.");
    if (const auto kept = kept_.find(to_string(rect)); kept != kept_.end()) return kept->second;
    Network both;
    Findings unused;
    if (const auto code = map_.uniform_code(rect)) {
      const std::vector<Code>& classes = map_.manifest().classes;
      const size_t own = std::ranges::find(classes, *code) - classes.begin();
      const Code group = own < classes.size() ? grouping_.group_of_class[own] : no_data;
      both.hubs = label_uniform(group, rect, frame_, unused);
    } else if (const auto halves = halve(rect, {step_, step_})) {
      TRY_ASSIGN(Network first, inside_of(halves->first));
      TRY_ASSIGN(Network second, inside_of(halves->second));
      if (grouping_.merges()) {
        both = join(std::move(first), std::move(second), frame_, unused);
        fold_away(both, nullptr);
      } else {
        both.hubs = merge(first.hubs, second.hubs, frame_, unused);
      }
    } else {
      TRY_ASSIGN(both, inside_of_square(rect));
    }
    both.gains.resize(both.hubs.open.size());
    if (both.memory_bytes() <= most_bytes_kept) kept_[to_string(rect)] = both;
    return both;
  }

  Result<> descend(const Network& outside, const Summary& wholes) {
    const Rect& rect = wholes.rect;
    const auto halves = halve(rect, {step_, step_});
    if (!halves) return store(outside, wholes);
    std::array<Network, 2> outsides;
    std::array<Summary, 2> of_halves;
    {
      TRY_ASSIGN(const Network first, inside_of(halves->first));
      TRY_ASSIGN(const Network second, inside_of(halves->second));
      of_halves = wholes_of_halves(summarize(first), summarize(second), wholes, frame_);
      outsides = {Network{.hubs = {halves->first}}, Network{.hubs = {halves->second}}};
      for (const size_t half : {0, 1}) {
        if (grouping_.merges() && has_data(of_halves[half].rect))
          outsides[half] = outside_of_half(first, second, half, outside, frame_);
        if (outsides[half].memory_bytes() > most_bytes_of_network / 2) return too_tangled();
      }
    }
    TRY(check_memory_limit());
    for (const size_t half : {0, 1}) {
      if (has_data(of_halves[half].rect))
        TRY(descend(std::exchange(outsides[half], {}), of_halves[half]));
    }
    return {};
  }

  [[nodiscard]] bool has_data(const Rect& rect) const { return map_.uniform_code(rect) != no_data; }

  // Where groups do not merge, the plain census is all there is to store.
  Result<> store(const Network& outside, const Summary& wholes) {
    const Rect& rect = wholes.rect;
    std::vector<Network> networks{{wholes, std::vector<Gains>(wholes.open.size())}};
    if (grouping_.merges()) {
      TRY_ASSIGN(Network inside, inside_of(rect));
      networks = {with_outside(std::move(inside), outside)};
    }
    const bool is_final = has_packs_ || map_.uniform_code(rect);
    if (!is_final) networks.push_back(outside);
    const Networks kind = is_final ? Networks::whole_sizes : Networks::handed_down;
    const uint64_t seed = head_.seed_of(kind, unit_.grouping, rect);
    const std::string object = encode_networks(networks, frame_.bounds, seed);
    if (is_final && object.size() > most_bytes_of_a_pack) return too_tangled();
    const auto read = decode_networks(object, frame_.bounds, grouping_, seed);
    if (!read || summarize(read->front()) != wholes) return failed_check(rect);
    watch_.stored_bytes += object.size();
    return inputs_.store->put(inputs_.folder + Head::name_of(kind, unit_.grouping, rect), object);
  }

  const IndexInputs& inputs_;
  const PackedMap& map_;
  const Head& head_;
  const Unit& unit_;
  const Grouping& grouping_;
  bool has_packs_;
  int64_t step_;  // The side of its parts.
  LeafWatch& watch_;
  Frame frame_;
  std::vector<Code> codes_;  // Of each group, in the plain census.
  std::map<std::string, Network> kept_;
};

}  // namespace

Result<bool> build_sizes(const IndexInputs& inputs, const TablePlan& plan, const Unit& unit,
                         int levels_below, LeafWatch& watch) {
  const Result<> built = SizesBuilder(inputs, plan, unit, levels_below, watch).build();
  if (!built && !is_too_tangled(built.error())) return fail(built.error());
  return built.has_value();
}

}  // namespace patchcensus::tables
