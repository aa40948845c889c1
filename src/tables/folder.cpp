#include "tables/folder.h"

#include <random>

#include "base/memory_meter.h"
#include "base/pulse.h"
#include "index/build/thin.h"
#include "index/map_index.h"
#include "label/label_tile.h"
#include "label/regroup.h"
#include "merge/merge.h"

namespace patchcensus::tables {
namespace {

// A rim of real land takes about 300 bytes for each run, and half of the planet 100 MB. Much more
// than that means that the hubs inside can no longer be folded away.
constexpr uint64_t most_bytes_for_a_run = 8 << 10;
constexpr uint64_t most_bytes_inside = 24 << 20;

// Noise in five classes has a patch for every two cells, and took 20 times as long as a solid city.
bool is_noise(const fold::Graph& graph) {
  return graph.codes.size() > 3 &&
         graph.size() > std::max<uint64_t>(1 << 15, graph.pack.cell_count() / 3);
}

// Reads a fold's records in the numbers of the groups and the places of the map.
struct FoldReading {
  const fold::Graph& graph;

  [[nodiscard]] Mask mask(fold::Mask of_fold) const {
    Mask all = (of_fold & fold::corners) != 0 ? corners : 0;
    for (of_fold &= ~fold::corners; of_fold != 0; of_fold &= of_fold - 1)
      all |= bit_of(graph.codes[std::countr_zero(of_fold)]);
    return all;
  }
  [[nodiscard]] std::vector<std::pair<Mask, Mask>> masks(const fold::Conditions& all) const {
    std::vector<std::pair<Mask, Mask>> both;
    for (uint32_t i = 0; i < all.size(); ++i) both.emplace_back(mask(all[i].in), mask(all[i].out));
    return both;
  }
  [[nodiscard]] Place place(uint32_t key) const {
    return place_of(graph.pack.col + key % pack_side, graph.pack.row + key / pack_side);
  }
  [[nodiscard]] Patch patch(const fold::Row& row, Code group) const {
    return {place(row.key),
            row.cells,
            2ULL * row.half_faces,
            2ULL * row.half_upright_faces,
            group,
            0,
            0,
            row.area,
            row.length};
  }
  [[nodiscard]] static Term term(Mask in, const fold::Row& row) {
    const auto count = [](uint32_t n) { return static_cast<uint64_t>(static_cast<int32_t>(n)); };
    const auto size = [](uint64_t n) { return static_cast<Uint128>(static_cast<int64_t>(n)); };
    return {in,
            count(row.cells),
            2 * count(row.half_faces),
            2 * count(row.half_upright_faces),
            size(row.area),
            size(row.length)};
  }
};

Network network_of(const fold::Graph& graph, const fold::Hubs& hubs, const fold::HubRecords& kept) {
  const FoldReading read{graph};
  Network network{.hubs = {.rect = graph.pack, .rims = graph.rims}};
  for (const auto& hub : hubs.by_rank) {
    network.hubs.open.push_back(
        read.patch(graph.nodes[hub.node], graph.codes[graph.class_of[hub.node]]));
  }
  for (Rim& rim : network.hubs.rims) {
    for (RimRun& run : rim) run.patch = run.patch == no_patch ? no_patch : hubs.rank_of[run.patch];
  }
  network.gains.resize(hubs.by_rank.size());
  const auto masks = read.masks(kept.conditions);
  for (size_t i = 0; i < kept.terms.records.size(); ++i) {
    const fold::Row row = kept.terms.records[i];
    network.gains[row.key].terms.push_back(
        FoldReading::term(masks[kept.terms.conditions[i]].first, row));
  }
  for (size_t i = 0; i < kept.firsts.records.size(); ++i) {
    const auto [hub, cell] = kept.firsts.records[i];
    network.gains[hub].firsts.push_back({masks[kept.firsts.conditions[i]].first, read.place(cell)});
  }
  for (size_t i = 0; i < kept.links.records.size(); ++i) {
    const auto [a, b] = kept.links.records[i];
    network.links.push_back({masks[kept.links.conditions[i]].first, a, b});
  }
  return network;
}

std::vector<Code> codes_for_only(Mask set, size_t groups) {
  std::vector<Code> codes(groups);
  for (Code group = 0; Code & code : codes) code = (set & bit_of(group++)) != 0 ? 0 : no_data;
  return codes;
}

// Appends the findings of a job with these codes, and adds the entries that it would read.
Summary census_of(const Folded& folded, const Grouping& grouping, std::span<const Code> codes,
                  const Frame& frame, Findings& findings, Totals& totals) {
  folded.counts.add_to(totals, folded.network.hubs.rect, codes);
  std::map<Code, SetId> sets;
  for (Code group = 0; group < std::ssize(codes); ++group) {
    const Mask rule = frame.rule == Connectivity::eight ? corners : 0;
    if (codes[group] != no_data)
      sets[codes[group]] |= grouping.merges() ? bit_of(group) | rule : group;
  }
  for (const auto& [code, set] : sets) {
    const DigestCodes kept = grouping.digest_codes_of(set);
    if (const SetTotals* entry = folded.table.find(set))
      add_entry(*entry, code, std::ranges::find(kept, code) - kept.begin(), totals);
  }
  return summary_of(folded.network, codes, frame, findings);
}

// Whether each entry of a closed landscape has the cells, faces and lengths of its set.
bool do_all_entries_balance(const Folded& folded, const Grouping& grouping) {
  bool balances = true;
  for_each_set(grouping.merges() ? (1 << grouping.size()) - 1 : 0, [&](Mask set) {
    Totals totals;
    folded.counts.add_to(totals, folded.network.hubs.rect, codes_for_only(set, grouping.size()));
    if (const SetTotals* entry = folded.table.find(set)) add_entry(*entry, 0, 0, totals);
    balances &= is_conserved({folded.network.hubs.rect}, totals);
  });
  return balances;
}

}  // namespace

tl::unexpected<Error> too_tangled() {
  return fail(Problem::conflict, "The land is too close to noise for a table of every set.");
}

tl::unexpected<Error> failed_check(const Rect& rect) {
  return fail(Problem::failed, "The table of {} failed its check; please report this as a bug.",
              to_string(rect));
}

bool is_too_tangled(const Error& error) {
  return error.message == too_tangled().value().message;
}

Folder::Folder(const Grouping& grouping, std::span<const Code> classes, const Frame& frame,
               const SizeMetrics& metrics, uint64_t seed)
    : grouping_(grouping),
      frame_(frame),
      metrics_(metrics),
      seed_(seed),
      tabulator_(grouping, metrics) {
  frame_.rule = grouping.only_rule.value_or(Connectivity::four);
  const auto reclass_by = [&](const auto& code_of) {
    Reclass reclass;
    reclass.others = no_data;
    for (size_t i = 0; i < classes.size(); ++i)
      reclass.singles[classes[i]] = code_of(grouping.group_of_class[i]);
    return reclass;
  };
  into_groups_ = reclass_by([](Code group) { return group; });
  std::mt19937_64 dice(seed);
  for (const Connectivity rule : {Connectivity::four, Connectivity::eight}) {
    if (grouping.only_rule.value_or(rule) != rule) continue;
    PlainCensus census{frame, grouping.code_of_group};
    census.frame.rule = rule;
    if (grouping.merges()) {
      std::vector<Code> targets(2 + dice() % 3);
      for (Code& code : targets) code = grouping.usual_codes[dice() % digests_kept];
      for (Code& code : census.code_of_group) code = targets[dice() % targets.size()];
    }
    census.reclass = reclass_by([&](Code group) { return census.code_of_group[group]; });
    census.tally = std::make_unique<Tally>(metrics, /*for_medians=*/false);
    censuses_.push_back(std::move(census));
  }
}

Result<Folder::Piece> Folder::of_cells(const Cells& cells) {
  thread_local Labeler labeler;
  thread_local Cells copy;
  const Rect& rect = cells.rect();
  Piece piece;
  for (PlainCensus& census : censuses_) {
    regroup(copy = cells, census.reclass);
    Findings findings;
    piece.plainly.push_back(
        labeler.label_tile(copy, rect, census.frame, findings,
                           [&](const PatchBatch& batch) { census.tally->absorb(batch); }));
    census.tally->absorb(findings);
  }
  regroup(copy = cells, into_groups_);
  if (grouping_.merges()) {
    TRY_ASSIGN(piece.network, fold_cells(copy));
  } else {
    piece.network.hubs = labeler.find_patches(copy, rect, frame_, findings_);
    for (const Patch& patch : piece.network.hubs.open)
      counts_.cells[patch.code] += patch.area_cells;
  }
  settle(piece.network);
  return within_limit(std::move(piece));
}

Result<Network> Folder::fold_cells(Cells groups) {
  const fold::Graph graph =
      fold::graph_of(std::move(groups), frame_.ground, /*takes_noise=*/true).value();
  if (is_noise(graph)) return too_tangled();
  fold::Pockets pockets = fold::choose_pockets(graph);
  fold::Thinner thinner(pockets.hubs, graph.on_ground);
  fold::ClosedPatches closed(graph.on_ground);
  fold::file_records(graph, pockets, thinner, closed);
  const FoldReading read{graph};
  const auto masks = read.masks(closed.conditions);
  for (size_t i = 0; i < closed.patches.records.size(); ++i) {
    const auto [in, out] = masks[closed.patches.conditions[i]];
    tabulator_.add(in, out, read.patch(closed.patches.records[i], 0));
  }
  std::vector<uint64_t> cells(graph.codes.size());
  for (uint32_t i = 0; i < graph.size(); ++i) cells[graph.class_of[i]] += graph.nodes[i].cells;
  for (size_t i = 0; i < cells.size(); ++i) counts_.cells[graph.codes[i]] += cells[i];
  findings_.edges = graph.findings.edges;
  return network_of(graph, pockets.hubs, thinner.kept());
}

Folder::Piece Folder::of_uniform(Code code, const Rect& rect) {
  Piece piece;
  for (PlainCensus& census : censuses_) {
    Findings findings;
    piece.plainly.push_back(
        label_uniform(reclassed(census.reclass, code), rect, census.frame, findings));
    census.tally->absorb(findings);
  }
  const Code group = reclassed(into_groups_, code);
  if (group != no_data) counts_.cells[group] += rect.cell_count();
  piece.network.hubs = label_uniform(group, rect, frame_, findings_);
  settle(piece.network);
  return piece;
}

Folder::Piece Folder::of_folded(Folded part) {
  Piece piece;
  for (PlainCensus& census : censuses_) {
    Findings findings;
    piece.plainly.push_back(
        census_of(part, grouping_, census.code_of_group, census.frame, findings, census.of_folded));
    census.tally->absorb(findings);
  }
  counts_ += part.counts;
  tabulator_.add(part.table);
  piece.network = std::move(part.network);
  settle(piece.network);
  return piece;
}

Result<Folder::Piece> Folder::join(Piece first, Piece second) {
  Piece both;
  for (size_t i = 0; i < censuses_.size(); ++i) {
    Findings findings;
    both.plainly.push_back(
        merge(first.plainly[i], second.plainly[i], censuses_[i].frame, findings));
    censuses_[i].tally->absorb(findings);
  }
  if (grouping_.merges()) {
    both.network =
        tables::join(std::move(first.network), std::move(second.network), frame_, findings_);
  } else {
    both.network.hubs = merge(first.network.hubs, second.network.hubs, frame_, findings_);
  }
  settle(both.network);
  return within_limit(std::move(both));
}

// Closes what can be closed, and counts the findings.
void Folder::settle(Network& network) {
  drop_outer_rims(network.hubs, frame_, findings_);
  if (!grouping_.merges()) close_enclosed_patches(network.hubs, findings_);
  network.gains.resize(network.hubs.open.size());
  if (grouping_.merges()) {
    fold_away(network,
              [this](Mask in, Mask out, const Patch& patch) { tabulator_.add(in, out, patch); });
  }
  for (const Patch& patch : findings_.closed)
    tabulator_.add(grouping_.merges() ? bit_of(patch.code) : patch.code, 0, patch);
  for (const Edge& edge : findings_.edges)
    counts_.edges[{edge.low, edge.high}] += {edge.faces, edge.upright_faces, edge.ground_length};
  findings_.clear();
}

Result<Folder::Piece> Folder::within_limit(Piece piece) const {
  uint64_t room = most_bytes_inside;
  for (const Rim& rim : piece.network.hubs.rims) room += most_bytes_for_a_run * rim.size();
  if (piece.network.memory_bytes() > std::min(room, most_bytes_of_network)) return too_tangled();
  TRY(check_memory_limit());
  return piece;
}

// The few hubs that could not be folded away are united for one set after another.
void Folder::close_all(Network& network) {
  if (grouping_.merges()) {
    network = join_round_the_earth(std::move(network), frame_, findings_);
  } else {
    network.hubs = join_antimeridian(network.hubs, frame_, findings_).summary;
  }
  settle(network);
  Mask groups = 0;
  for (const auto& [group, cells] : counts_.cells) groups |= grouping_.merges() ? bit_of(group) : 0;
  for_each_set(network.gains.empty() ? 0 : groups, [&](Mask set) {
    show_life();
    Frame frame = frame_;
    frame.rule = (set & corners) != 0 ? Connectivity::eight : Connectivity::four;
    Findings findings;
    std::ignore = summary_of(network, codes_for_only(set, grouping_.size()), frame, findings);
    for (const Patch& patch : findings.closed)
      tabulator_.add(set, (groups | corners) & ~set, patch);
  });
  network = {.hubs = {frame_.bounds}};
}

Result<std::string> Folder::finish(Piece piece) {
  const Rect rect = piece.network.hubs.rect;
  if (rect == frame_.bounds) {
    close_all(piece.network);
    for (size_t i = 0; i < censuses_.size(); ++i) {
      Findings findings;
      std::ignore = join_antimeridian(piece.plainly[i], censuses_[i].frame, findings);
      piece.plainly[i] = {rect};
      censuses_[i].tally->absorb(findings);
    }
  }
  std::string object =
      encode({std::move(piece.network), counts_, tabulator_.take()}, grouping_, seed_);
  const auto folded = decode_folded(object, rect, grouping_, seed_);
  if (!folded || !is_right(*folded, piece.plainly)) return failed_check(rect);
  return object;
}

bool Folder::is_right(const Folded& folded, std::span<const Summary> plainly) {
  for (size_t i = 0; PlainCensus & census : censuses_) {
    census.of_folded += census.tally->take();
    Findings findings;
    Totals totals;
    const Summary summary =
        census_of(folded, grouping_, census.code_of_group, census.frame, findings, totals);
    census.tally->absorb(findings);
    totals += census.tally->take();
    if (summary != plainly[i++] || totals != census.of_folded) return false;
  }
  return folded.network.hubs.rect != frame_.bounds || do_all_entries_balance(folded, grouping_);
}

}  // namespace patchcensus::tables
