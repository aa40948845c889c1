#include "index/build/write.h"

#include <map>

#include "index/label_fold.h"
#include "metrics/tally.h"

namespace patchcensus::fold {
namespace {

// A group costs a job as much as some tens of patches do, so smaller ones are put together.
constexpr size_t least_patches_in_a_group = 32;
constexpr size_t least_patches_summed = 256;
constexpr size_t least_patches_in_totals = 64;

// Groups that a job takes together should lie together. So they are sorted by their first class,
// and then by what they ask (out, nothing or in) of corners and of each class in turn.
std::pair<int, uint64_t> place_in_file(JobCondition condition) {
  const Mask in = std::rotl(condition.in, 1);
  const Mask out = std::rotl(condition.out, 1);
  uint64_t digits = 0;
  for (int bit = 0; bit < 32; ++bit) digits = 3 * digits + 1 + (in >> bit & 1) - (out >> bit & 1);
  return {first_class_of(condition.in), digits};
}

PreparedSums sums_of(std::span<const Row> rows, const MapInfo& map) {
  std::vector<uint32_t> counts(4 * rows.size());
  std::vector<uint64_t> sizes(map.ground ? 2 * rows.size() : 0);
  const auto column = [&](auto& room, size_t place, auto field) {
    auto* const numbers = &room[place * rows.size()];
    std::ranges::transform(rows, numbers, field);
    return numbers;
  };
  return prepare_sums(
      {0, 0, rows.size(), column(counts, 0, &Row::key), column(counts, 1, &Row::cells),
       column(counts, 2, &Row::half_faces), column(counts, 3, &Row::half_upright_faces),
       map.ground ? column(sizes, 0, &Row::area) : nullptr,
       map.ground ? column(sizes, 1, &Row::length) : nullptr},
      map.cell);
}

void write_classes_and_edges(const Graph& graph, Writer& out) {
  std::vector<uint64_t> cells(graph.codes.size());
  for (size_t i = 0; i < graph.nodes.size(); ++i) cells[graph.class_of[i]] += graph.nodes[i].cells;
  std::map<Code, size_t> class_of_code{{no_data, cells.size()}};
  out.number(cells.size());
  for (size_t i = 0; i < cells.size(); ++i) {
    out.signed_number(graph.codes[i]);
    out.number(cells[i]);
    class_of_code[graph.codes[i]] = i;
  }
  std::map<std::pair<Code, Code>, EdgeFaces> edges;
  for (const Edge& edge : graph.findings.edges) {
    edges[{edge.low, edge.high}] += {edge.faces, edge.upright_faces, edge.ground_length};
  }
  out.number(edges.size());
  for (const auto& [codes, edge] : edges) {
    out.number(class_of_code[codes.first]);
    out.number(class_of_code[codes.second]);
    out.number(edge.faces);
    out.number(edge.upright_faces);
    out.number(static_cast<uint64_t>(edge.ground_length));
  }
}

std::string file_of(uint64_t identity, std::string_view directory, std::string_view records) {
  Writer header;
  header.fixed(Header{identity, directory.size(), checksum(directory)});
  std::string file = seal(tag, header.take());
  file.reserve(file.size() + directory.size() + records.size());
  file.append(directory).append(records);
  return file;
}

}  // namespace

FoldWriter::FoldWriter(const Graph& graph, const Hubs& hubs, const MapInfo& map)
    : map_(map), out_(map.ground.get(), graph.pack), number_of_(hubs.by_rank.size()) {
  directory_.fixed(units_of(map.cell));
  directory_.number(map.ground ? 1 : 0);
  directory_.number(graph.findings.no_data_cells);
  for (const Rim& side : graph.rims) directory_.number(side.size());
  write_classes_and_edges(graph, directory_);
  write_hubs(graph, hubs);
  write_rim(graph, hubs);
}

// Class by class, and the wide ones first.
void FoldWriter::write_hubs(const Graph& graph, const Hubs& hubs) {
  std::vector<uint32_t> nodes;
  for (uint32_t node = 0; node < graph.size(); ++node) {
    if (hubs.rank_of[node] != Hubs::folded) nodes.push_back(node);
  }
  const SortedByKey sorted = sort_by_key(nodes.size(), 2 * graph.codes.size(), [&](uint32_t i) {
    return 2 * graph.class_of[nodes[i]] + (is_wide(graph.nodes[nodes[i]], Kind::hubs) ? 0 : 1);
  });
  std::vector<Row> rows;
  for (uint32_t own = 0, number = 0; own < graph.codes.size(); ++own) {
    rows.clear();
    for (; number < sorted.begins[2 * own + 2]; ++number) {
      const uint32_t node = nodes[sorted.order[number]];
      number_of_[hubs.rank_of[node]] = number;
      rows.push_back(graph.nodes[node]);
    }
    out_.write_rows({mask_of(own, own)}, Kind::hubs, rows);
  }
}

void FoldWriter::write_rim(const Graph& graph, const Hubs& hubs) {
  std::vector<Pair> runs;
  for (const Rim& side : graph.rims) {
    for (const auto [length, node] : side) {
      runs.push_back({length, node == no_patch ? 0 : number_of_[hubs.rank_of[node]] + 1});
    }
  }
  out_.write_pairs(0, Kind::rim, runs);
}

void FoldWriter::write_records_of_hubs(Thinner thinner) {
  const HubRecords& kept = thinner.kept();
  const SortedByKey terms = kept.terms.sorted(kept.conditions);
  const SortedByKey firsts = kept.firsts.sorted(kept.conditions);
  const SortedByKey links = kept.links.sorted(kept.conditions);
  std::vector<Pair> pairs;
  for (const uint32_t own : kept.conditions.sorted_by(place_in_file)) {
    const Mask in = kept.conditions[own].in;
    const std::span<Row> rows = thinner.final_terms(in, terms.with_key(own));
    for (Row& term : rows) term.key = number_of_[term.key];
    out_.write_rows({in}, Kind::terms, rows);

    gather(kept.firsts.records, firsts.with_key(own), pairs);
    for (Pair& first : pairs) first.a = number_of_[first.a];
    out_.write_pairs(in, Kind::firsts, pairs);

    gather(kept.links.records, links.with_key(own), pairs);
    for (Pair& link : pairs) link = {number_of_[link.a], number_of_[link.b]};
    out_.write_pairs(in, Kind::links, pairs);
  }
}

void FoldWriter::write_closed(const ClosedPatches& closed) {
  const SortedByKey sorted = closed.patches.sorted(closed.conditions);
  Conditions loose_ins;
  Filed<BlockList<uint32_t>> small_groups;
  std::vector<Row> rows;
  for (const uint32_t own : closed.conditions.sorted_by(place_in_file)) {
    const JobCondition condition = closed.conditions[own];
    if (sorted.with_key(own).size() < least_patches_in_a_group) {
      small_groups.add(loose_ins.number_of({condition.in}), own);
      continue;
    }
    gather(closed.patches.records, sorted.with_key(own), rows);
    if (rows.size() < least_patches_summed || !can_prepare_sums(map_.cell)) {
      out_.write_rows(condition, Kind::closed, rows);
    } else {
      write_summed(condition, rows);
    }
  }
  std::vector<LooseRow> loose;
  const SortedByKey groups = small_groups.sorted(loose_ins);
  for (const uint32_t in : loose_ins.sorted_by(place_in_file)) {
    loose.clear();
    for (const uint32_t group : groups.with_key(in)) {
      const uint32_t own = small_groups.records[group];
      const Mask out = stored_out(closed.conditions[own].out);
      for (const uint32_t i : sorted.with_key(own)) {
        loose.push_back({closed.patches.records[i], out});
      }
    }
    out_.write_loose_rows(loose_ins[in].in, loose);
  }
}

// The largest stay out of the sums, so that a job need not look among the rest for its own largest.
void FoldWriter::write_summed(JobCondition condition, std::span<Row> rows) {
  std::ranges::partial_sort(rows, rows.begin() + largest_patches_kept, {}, [](const Row& row) {
    return std::pair(~(row.area != 0 ? row.area : row.cells), row.key);
  });
  out_.write_rows(condition, Kind::closed, rows.first(largest_patches_kept));
  out_.write_sums(condition, sums_of(rows.subspan(largest_patches_kept), map_));
  out_.write_rows(condition, Kind::summed, rows.subspan(largest_patches_kept));
}

// They come from a census of the fold so far, so they cannot differ from what its records give.
void FoldWriter::write_totals(const Rect& pack) {
  if (!can_prepare_sums(map_.cell)) return;
  const std::string head = file_of(/*identity=*/0, whole_directory(), "");
  const auto read_at = [&](uint64_t offset, std::span<char> into) {
    return (offset < head.size() ? std::string_view(head).substr(offset)
                                 : out_.bytes().substr(offset - head.size()))
               .copy(into.data(), into.size()) == into.size();
  };
  const SizeMetrics metrics(map_.cell, 1, Convention::fragstats);
  const Reclass none;
  LoadedFold fold;
  for (const Connectivity rule : {Connectivity::four, Connectivity::eight}) {
    std::map<Code, Tally> tallies;
    const auto tally_of = [&](Code code) -> Tally& {
      return tallies.try_emplace(code, metrics, /*for_medians=*/false).first->second;
    };
    const auto take_batch = [&](const PatchBatch& batch) { tally_of(batch.code).absorb(batch); };
    const auto take_sums = [&](Code code, const ClassTotals& sums, uint64_t digest) {
      tally_of(code).absorb_sums(code, sums, digest);
    };
    Findings unused;
    if (load_fold(read_at, 0, {none, rule, &metrics.cell()}, fold) != FoldState::loaded ||
        !label_fold(fold, pack, {pack, rule, map_.ground.get()}, unused, take_batch, take_sums)) {
      return;
    }
    for (uint8_t own = 0; own < rare_bit && fold.code_of_class[own] != no_data; ++own) {
      Totals totals = tally_of(fold.code_of_class[own]).take();
      const ClassTotals& closed = totals.classes[fold.code_of_class[own]];
      if (closed.patches < least_patches_in_totals) continue;
      out_.write_totals(bit_of(own) | (rule == Connectivity::eight ? corners : 0),
                        PreparedTotals::of(closed, totals.digest, place_of(pack.col, pack.row)));
    }
  }
}

std::string FoldWriter::whole_directory() const {
  const std::string_view records = out_.bytes();
  Writer directory = directory_;
  directory.number(out_.groups().size());
  for (const Group& group : out_.groups()) directory.fixed(group);
  for (size_t at = 0; at < records.size(); at += page_bytes) {
    directory.fixed(checksum(records.substr(at, page_bytes)));
  }
  return directory.take();
}

std::string FoldWriter::file(uint64_t identity) const {
  const std::string_view records = out_.bytes();
  const std::string directory = whole_directory();
  if (directory.size() + records.size() > most_bytes) return write_no_fold(identity);
  return file_of(identity, directory, records);
}

std::string write_no_fold(uint64_t identity) {
  return file_of(identity, "", "");
}

}  // namespace patchcensus::fold
