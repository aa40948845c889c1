#include "index/build/write.h"

#include "index/build/group_writer.h"
#include "index/build/pockets.h"
#include "index/build/sort_by_key.h"

namespace patchcensus::fold {
namespace {

// A group costs a job as much as some tens of patches do, so smaller ones are put together.
constexpr size_t least_patches_in_a_group = 32;
constexpr size_t least_patches_summed = 256;

// Groups that a job takes together should lie together. So they are sorted by their first class,
// and then by what they ask (out, nothing or in) of corners and of each class in turn.
std::pair<int, uint64_t> place_in_file(JobCondition condition) {
  const Mask in = std::rotl(condition.in, 1);
  const Mask out = std::rotl(condition.out, 1);
  uint64_t digits = 0;
  for (int bit = 0; bit < 32; ++bit) digits = 3 * digits + 1 + (in >> bit & 1) - (out >> bit & 1);
  return {first_class_of(condition.in), digits};
}

// Class by class, and the wide ones first. Returns each hub's number, by its rank.
std::vector<uint32_t> write_hubs(const Graph& graph, const std::vector<uint32_t>& pocket_of,
                                 GroupWriter& out) {
  std::vector<uint32_t> hubs;
  for (uint32_t node = 0; node < pocket_of.size(); ++node) {
    if (pocket_of[node] == no_pocket) hubs.push_back(node);
  }
  const auto ends = sort_by_key(hubs, 2 * graph.codes.size(), [&](uint32_t node) {
    return 2 * graph.class_of[node] + (is_wide(graph.nodes[node], Kind::hubs) ? 0 : 1);
  });
  std::vector<uint32_t> number_of(pocket_of.size());
  std::vector<Row> rows;
  for (uint32_t own = 0, number = 0; own < graph.codes.size(); ++own) {
    rows.clear();
    for (; number < ends[2 * own + 1]; ++number) {
      number_of[graph.rank_of[hubs[number]]] = number;
      rows.push_back(graph.nodes[hubs[number]]);
    }
    out.write_rows({mask_of(own, own)}, Kind::hubs, rows);
  }
  return number_of;
}

void write_rim(const Graph& graph, const std::vector<uint32_t>& number_of, GroupWriter& out) {
  std::vector<Pair> runs;
  for (const Rim& side : graph.rims) {
    for (const auto [length, node] : side) {
      runs.push_back({length, node == no_patch ? 0 : number_of[graph.rank_of[node]] + 1});
    }
  }
  out.write_pairs(0, Kind::rim, runs);
}

void write_records_of_hubs(ByCondition<HubRecords> records, const std::vector<uint32_t>& number_of,
                           GroupWriter& out) {
  for (auto* const entry : records.sorted_by(place_in_file)) {
    auto& [terms, firsts, links] = entry->value;
    for (Row& term : terms.records) term.key = number_of[term.key];
    for (Pair& first : firsts.records) first.a = number_of[first.a];
    for (Pair& link : links.records) link = {number_of[link.a], number_of[link.b]};
    out.write_rows(entry->condition, Kind::terms, terms.records);
    out.write_pairs(entry->condition.in, Kind::firsts, firsts.records);
    out.write_pairs(entry->condition.in, Kind::links, links.records);
  }
}

PreparedSums sums_of(std::span<const Row> rows, const MapInfo& map) {
  const auto column = [&]<class Number>(Number Row::* field) {
    std::vector<Number> numbers(rows.size());
    std::ranges::transform(rows, numbers.begin(), field);
    return numbers;
  };
  return prepare_sums({0, 0, rows.size(), column(&Row::key).data(), column(&Row::cells).data(),
                       column(&Row::half_faces).data(), column(&Row::half_upright_faces).data(),
                       map.ground ? column(&Row::area).data() : nullptr,
                       map.ground ? column(&Row::length).data() : nullptr},
                      map.cell);
}

// The largest stay out of the sums, so that a job need not look among the rest for its own largest.
void write_summed(JobCondition condition, std::span<Row> rows, const MapInfo& map,
                  GroupWriter& out) {
  std::ranges::partial_sort(rows, rows.begin() + largest_patches_kept, {}, [](const Row& row) {
    return std::pair(~(row.area != 0 ? row.area : row.cells), row.key);
  });
  out.write_rows(condition, Kind::closed, rows.first(largest_patches_kept));
  out.write_sums(condition, sums_of(rows.subspan(largest_patches_kept), map));
  out.write_rows(condition, Kind::summed, rows.subspan(largest_patches_kept));
}

void write_closed(ByCondition<std::vector<Row>> closed, const MapInfo& map, GroupWriter& out) {
  ByCondition<std::vector<LooseRow>> loose;
  for (auto* const entry : closed.sorted_by(place_in_file)) {
    auto& [condition, rows] = *entry;
    if (rows.size() < least_patches_in_a_group) {
      std::vector<LooseRow>& list = loose[{condition.in}];
      for (const Row& row : rows) list.push_back({row, stored_out(condition.out)});
    } else if (rows.size() < least_patches_summed || !can_prepare_sums(map.cell)) {
      out.write_rows(condition, Kind::closed, rows);
    } else {
      write_summed(condition, rows, map, out);
    }
  }
  for (auto* const entry : loose.sorted_by(place_in_file)) {
    out.write_loose_rows(entry->condition.in, entry->value);
  }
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

std::string directory_of(const Graph& graph, const MapInfo& map, const GroupWriter& records) {
  Writer out;
  out.fixed(units_of(map.cell));
  out.number(map.ground ? 1 : 0);
  out.number(graph.findings.no_data_cells);
  for (const Rim& side : graph.rims) out.number(side.size());
  write_classes_and_edges(graph, out);
  out.number(records.groups().size());
  for (const Group& group : records.groups()) out.fixed(group);
  for (size_t at = 0; at < records.bytes().size(); at += page_bytes) {
    out.fixed(checksum(records.bytes().substr(at, page_bytes)));
  }
  return out.take();
}

std::string file_of(uint64_t identity, std::string_view directory, std::string_view records) {
  Writer header;
  header.fixed(Header{identity, directory.size(), checksum(directory)});
  return seal(tag, header.take()).append(directory).append(records);
}

}  // namespace

std::string write_fold(const Graph& graph, const std::vector<uint32_t>& pocket_of, Records records,
                       const MapInfo& map, uint64_t identity) {
  GroupWriter out(map.ground.get(), graph.pack);
  const std::vector<uint32_t> number_of = write_hubs(graph, pocket_of, out);
  write_rim(graph, number_of, out);
  write_records_of_hubs(std::move(records.of_hubs), number_of, out);
  write_closed(std::move(records.closed), map, out);
  const std::string directory = directory_of(graph, map, out);
  if (directory.size() + out.bytes().size() > most_bytes) return write_no_fold(identity);
  return file_of(identity, directory, out.bytes());
}

std::string write_no_fold(uint64_t identity) {
  return file_of(identity, "", "");
}

}  // namespace patchcensus::fold
