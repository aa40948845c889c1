#include "graph/build.h"

#include <map>
#include <numeric>
#include <tuple>

#include "base/column.h"
#include "graph/format.h"
#include "graph/links.h"
#include "label/weigh.h"

namespace patchcensus {
namespace {

static_assert(max_tile_side == 1 << batch_side_bits);

// A quarter of a whole pack's cells. Built-up land has a fifth.
constexpr uint64_t max_runs = max_graph_nodes - max_tile_side;
constexpr uint64_t always_worthwhile_runs = 1 << 18;

// Misses at most one run in each row.
uint64_t count_runs(const Cells& cells) {
  const uint8_t* bytes = cells.data();
  uint32_t runs = 0;
  for (size_t i = 1; i < cells.rect().cell_count(); ++i) runs += bytes[i] != bytes[i - 1] ? 1 : 0;
  return runs;
}

template <class Item, class Field>
void write_field(Writer& out, std::span<const Item> items, Field field) {
  std::vector<uint32_t> values(items.size());
  std::ranges::transform(items, values.begin(), [&](const Item& item) {
    return static_cast<uint32_t>(std::invoke(field, item));
  });
  write_column(out, values);
}

template <class Item, class Field>
void write_wide_field(Writer& out, std::span<const Item> items, Field field) {
  std::vector<uint64_t> values(items.size());
  std::ranges::transform(items, values.begin(),
                         [&](const Item& item) { return static_cast<uint64_t>(item.*field); });
  write_wide_column(out, values);
}

class GraphBuilder {
 public:
  GraphBuilder(const Cells& cells, const Ground* ground) : rect_(cells.rect()), ground_(ground) {
    Findings findings;
    summary_ = labeler_.find_patches(cells, rect_, Connectivity::four, findings);
    if (ground != nullptr) weigh_patches(labeler_, cells, *ground, summary_, findings);
    directory_.on_ground = ground != nullptr;
    directory_.no_data_cells = findings.no_data_cells;
    add_up_edges(findings.edges);
    number_nodes();
  }

  EncodedGraph encode_all() {
    write_rim();
    for (size_t i = 0; i < directory_.classes.size(); ++i) write_nodes(i);
    write_links();
    const std::string directory = encode(directory_);
    return {directory + sections_, directory.size()};
  }

 private:
  void add_up_edges(const std::vector<Edge>& edges) {
    std::map<std::pair<Code, Code>, Edge> sums;
    for (const Edge& edge : edges) {
      Edge& sum = sums.try_emplace({edge.low, edge.high}, Edge{edge.low, edge.high}).first->second;
      sum.faces += edge.faces;
      sum.upright_faces += edge.upright_faces;
      sum.ground_length += edge.ground_length;
    }
    for (const auto& [codes, sum] : sums) directory_.edges.push_back(sum);
  }

  // By class and then by falling size, which keeps the columns short and a job's branches steady.
  void number_nodes() {
    const std::vector<Patch>& patches = summary_.open;
    std::vector<std::pair<uint64_t, uint32_t>> order;
    for (uint32_t i = 0; i < patches.size(); ++i) {
      const auto code = static_cast<uint64_t>(patches[i].code - min_code);
      order.emplace_back(code << 32 | (UINT32_MAX - patches[i].area_cells), i);
    }
    std::ranges::sort(order);
    node_of_patch_.resize(patches.size());
    for (const auto& [key, index] : order) {
      const Patch& patch = patches[index];
      if (nodes_.empty() || nodes_.back().code != patch.code) {
        directory_.classes.push_back({.code = patch.code});
        first_node_.push_back(static_cast<uint32_t>(nodes_.size()));
      }
      directory_.classes.back().nodes += 1;
      directory_.classes.back().cells += patch.area_cells;
      node_of_patch_[index] = static_cast<uint32_t>(nodes_.size());
      class_of_node_.push_back(static_cast<uint8_t>(first_node_.size() - 1));
      nodes_.push_back(patch);
    }
  }

  [[nodiscard]] uint32_t within_class(uint32_t node) const {
    return node - first_node_[class_of_node_[node]];
  }

  Section add_section(Writer& out) {
    const std::string bytes = out.take();
    sections_ += bytes;
    return {sections_.size() - bytes.size(), bytes.size(), checksum(bytes)};
  }

  void write_rim() {
    Rim runs;
    for (const Side side : all_sides) {
      directory_.rim_runs[side] = static_cast<uint32_t>(summary_.rims[side].size());
      runs.insert(runs.end(), summary_.rims[side].begin(), summary_.rims[side].end());
    }
    Writer out;
    write_field<RimRun>(out, runs, &RimRun::length_cells);
    write_field<RimRun>(out, runs, [&](RimRun run) {
      return run.patch == no_patch ? 0 : class_of_node_[node_of_patch_[run.patch]] + 1;
    });
    write_field<RimRun>(out, runs, [&](RimRun run) {
      return run.patch == no_patch ? 0 : within_class(node_of_patch_[run.patch]);
    });
    directory_.rim = add_section(out);
  }

  void write_nodes(size_t index) {
    NodeGroup& group = directory_.classes[index];
    const std::span<const Patch> nodes(&nodes_[first_node_[index]], group.nodes);
    Writer out;
    write_field(out, nodes, [&](const Patch& patch) {
      return (row_of(patch.first) - rect_.row) << batch_side_bits |
             (col_of(patch.first) - rect_.col);
    });
    write_field(out, nodes, [](const Patch& patch) { return patch.area_cells - 1; });
    write_field(out, nodes, [](const Patch& patch) { return patch.perimeter_faces / 2 - 2; });
    write_field(out, nodes, [](const Patch& patch) { return patch.upright_faces / 2 - 1; });
    group.section = add_section(out);
    if (ground_ == nullptr) return;
    Writer sums;
    write_wide_field(sums, nodes, &Patch::ground_area);
    write_wide_field(sums, nodes, &Patch::ground_length);
    group.ground = add_section(sums);
  }

  // The same 8-way patches, with each node linked straight to the first of its patch.
  std::vector<Link> as_stars(const std::vector<Link>& corners) {
    const uint8_t index = class_of_node_[corners.front().a];
    const uint32_t first = first_node_[index];
    DisjointSets patches;
    patches.reset(directory_.classes[index].nodes);
    for (const Link& link : corners) patches.unite(link.a - first, link.b - first);
    std::vector<Link> stars;
    for (uint32_t node = 0; node < directory_.classes[index].nodes; ++node) {
      const uint32_t root = patches.find(node);
      if (root != node) stars.push_back({first + root, first + node});
    }
    return stars;
  }

  void write_links() {
    // For each pair of classes: the links of many faces, then of few, then of none.
    const size_t classes = directory_.classes.size();
    std::vector<std::array<std::vector<Link>, 3>> groups(classes * classes);
    for (const Link& link : find_links(labeler_, rect_, ground_, node_of_patch_)) {
      const size_t tier = link.faces > UINT8_MAX ? 0 : (link.faces > 0 ? 1 : 2);
      groups[class_of_node_[link.a] * classes + class_of_node_[link.b]][tier].push_back(link);
    }
    for (size_t pair = 0; pair < groups.size(); ++pair) {
      auto& [links, few, none] = groups[pair];
      links.insert(links.end(), few.begin(), few.end());
      const auto face_links = static_cast<uint32_t>(links.size());
      links.insert(links.end(), none.begin(), none.end());
      if (links.empty()) continue;
      if (pair / classes == pair % classes) links = as_stars(links);
      Writer out;
      write_field<Link>(out, links, [&](const Link& link) { return within_class(link.a); });
      write_field<Link>(out, links, [&](const Link& link) { return within_class(link.b); });
      write_field<Link>(out, links, &Link::faces);
      write_field<Link>(out, links, &Link::upright_faces);
      directory_.links.push_back(
          {static_cast<uint32_t>(pair / classes), static_cast<uint32_t>(pair % classes),
           static_cast<uint32_t>(links.size()), face_links, add_section(out)});
      if (ground_ == nullptr) continue;
      Writer lengths;
      write_wide_field<Link>(lengths, std::span(links).first(face_links), &Link::ground_length);
      directory_.links.back().ground = add_section(lengths);
    }
  }

  Rect rect_;
  const Ground* ground_;
  Labeler labeler_;
  Summary summary_;
  std::vector<Patch> nodes_;
  std::vector<uint32_t> node_of_patch_;
  std::vector<uint8_t> class_of_node_;
  std::vector<uint32_t> first_node_;  // Of each class.
  GraphDirectory directory_;
  std::string sections_;
};

}  // namespace

std::optional<EncodedGraph> build_graph(const Cells& cells, const Ground* ground) {
  // A narrow pack at the map's edge is noise at the same density as a whole one.
  const uint64_t worthwhile_runs = std::max(always_worthwhile_runs, cells.rect().cell_count() / 4);
  if (count_runs(cells) > std::min(max_runs, worthwhile_runs)) return std::nullopt;
  return GraphBuilder(cells, ground).encode_all();
}

}  // namespace patchcensus
