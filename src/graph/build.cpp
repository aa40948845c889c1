#include "graph/build.h"

#include <bit>
#include <numeric>
#include <tuple>

#include "base/column.h"
#include "graph/format.h"
#include "graph/links.h"
#include "graph/sort_by_key.h"

namespace patchcensus {
namespace {

static_assert(max_tile_side == 1 << batch_side_bits);

// A graph is built if there are at most three runs for every eight cells. The most broken real land
// that we have has one for three. Nearer to noise, a graph would be slower than the cells.
constexpr uint64_t always_worthwhile_runs = 1 << 18;
static_assert(max_tile_side * max_tile_side * 3 / 8 <= max_graph_nodes);

uint64_t count_runs(const Cells& cells) {
  const Rect& rect = cells.rect();
  uint64_t runs = 0;
  for (int64_t row = rect.row; row < rect.end_row(); ++row) {
    const uint8_t* const bytes = cells.at(rect.col, row);
    uint16_t changes = 0;
    for (int64_t i = 1; i < rect.cols; ++i) changes += bytes[i] != bytes[i - 1] ? 1 : 0;
    runs += changes + 1;
  }
  return runs;
}

// Zero for the largest patches. Small ones are ranked exactly, and the rest by powers of two.
constexpr size_t size_ranks = 64;
size_t size_rank(uint64_t cells) {
  return size_ranks - 1 - (cells < 32 ? cells : 26 + std::bit_width(cells));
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
  std::ranges::transform(items, values.begin(), [&](const Item& item) {
    return static_cast<uint64_t>(std::invoke(field, item));
  });
  write_wide_column(out, values);
}

class GraphBuilder {
 public:
  GraphBuilder(const Cells& cells, const Ground* ground) : rect_(cells.rect()), ground_(ground) {
    Findings findings;
    summary_ = labeler_.find_patches(cells, rect_, {rect_, Connectivity::four, ground}, findings);
    directory_.on_ground = ground != nullptr;
    directory_.no_data_cells = findings.no_data_cells;
    add_up_edges(findings.edges);
    number_nodes(cells);
  }

  EncodedGraph encode_all() {
    write_rim();
    for (size_t i = 0; i < directory_.classes.size(); ++i) write_nodes(i);
    write_links();
    const std::string directory = encode(directory_);
    return {directory + sections_, directory.size()};
  }

 private:
  void add_up_edges(std::vector<Edge>& edges) {
    std::ranges::sort(edges);
    std::vector<Edge>& sums = directory_.edges;
    for (const Edge& edge : edges) {
      if (sums.empty() || sums.back().low != edge.low || sums.back().high != edge.high) {
        sums.push_back({edge.low, edge.high});
      }
      sums.back().faces += edge.faces;
      sums.back().upright_faces += edge.upright_faces;
      sums.back().ground_length += edge.ground_length;
    }
  }

  // By class and then by falling size, which keeps the columns short and a job's branches steady.
  void number_nodes(const Cells& cells) {
    const std::vector<Patch>& patches = summary_.open;
    std::array<uint16_t, 256> class_of_byte{};                         // One more than its index.
    std::vector<std::pair<uint32_t, uint32_t>> order(patches.size());  // A key, and a patch.
    for (uint32_t i = 0; i < patches.size(); ++i) {
      const Patch& patch = patches[i];
      uint16_t& number = class_of_byte[*cells.at(col_of(patch.first), row_of(patch.first))];
      if (number == 0) {
        directory_.classes.push_back({.code = patch.code});
        number = static_cast<uint16_t>(directory_.classes.size());
      }
      directory_.classes[number - 1].nodes += 1;
      directory_.classes[number - 1].cells += patch.area_cells;
      order[i] = {(number - 1) * size_ranks + size_rank(patch.area_cells), i};
    }
    sort_by_key(order, directory_.classes.size() * size_ranks,
                [](auto item) { return item.first; });

    node_of_patch_.resize(patches.size());
    for (const auto& [key, patch] : order) {
      const auto node = static_cast<uint32_t>(nodes_.size());
      if (key / size_ranks == first_node_.size()) first_node_.push_back(node);
      node_of_patch_[patch] = node;
      class_of_node_.push_back(static_cast<uint8_t>(key / size_ranks));
      nodes_.push_back(&patches[patch]);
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
    const std::span<const Patch* const> nodes(&nodes_[first_node_[index]], group.nodes);
    Writer out;
    write_field(out, nodes, [&](const Patch* patch) {
      return (row_of(patch->first) - rect_.row) << batch_side_bits |
             (col_of(patch->first) - rect_.col);
    });
    write_field(out, nodes, [](const Patch* patch) { return patch->area_cells - 1; });
    write_field(out, nodes, [](const Patch* patch) { return patch->perimeter_faces / 2 - 2; });
    write_field(out, nodes, [](const Patch* patch) { return patch->upright_faces / 2 - 1; });
    group.section = add_section(out);
    if (ground_ == nullptr) return;
    Writer sums;
    write_wide_field(sums, nodes, &Patch::ground_area);
    write_wide_field(sums, nodes, &Patch::ground_length);
    group.ground = add_section(sums);
  }

  // The same 8-way patches, with each node linked straight to the first of its patch.
  std::vector<Link> as_stars(std::span<const Link> corners) {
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

  // For each pair of classes: the links of many faces, then of few, then of none.
  void write_links() {
    const size_t classes = directory_.classes.size();
    std::vector<Link> links = find_links(labeler_, rect_, ground_, node_of_patch_);
    const auto ends = sort_by_key(links, 3 * classes * classes, [&](const Link& link) {
      const size_t tier = (link.faces <= UINT8_MAX ? 1 : 0) + (link.faces == 0 ? 1 : 0);
      return 3 * (class_of_node_[link.a] * classes + class_of_node_[link.b]) + tier;
    });
    for (uint32_t pair = 0, begin = 0; pair < classes * classes; begin = ends[3 * pair++ + 2]) {
      const std::span<const Link> group(links.data() + begin, ends[3 * pair + 2] - begin);
      if (group.empty()) continue;
      const LinkGroup about{.low = static_cast<uint32_t>(pair / classes),
                            .high = static_cast<uint32_t>(pair % classes),
                            .face_links = ends[3 * pair + 1] - begin};
      about.low == about.high ? write_group(about, as_stars(group)) : write_group(about, group);
    }
  }

  void write_group(LinkGroup group, std::span<const Link> links) {
    Writer out;
    write_field(out, links, [&](const Link& link) { return link.a - first_node_[group.low]; });
    write_field(out, links, [&](const Link& link) { return link.b - first_node_[group.high]; });
    write_field(out, links, &Link::faces);
    write_field(out, links, &Link::upright_faces);
    group.links = static_cast<uint32_t>(links.size());
    group.section = add_section(out);
    if (ground_ != nullptr) {
      Writer lengths;
      write_wide_field(lengths, links.first(group.face_links), &Link::ground_length);
      group.ground = add_section(lengths);
    }
    directory_.links.push_back(group);
  }

  Rect rect_;
  const Ground* ground_;
  Labeler labeler_;
  Summary summary_;
  std::vector<const Patch*> nodes_;
  std::vector<uint32_t> node_of_patch_;
  std::vector<uint8_t> class_of_node_;
  std::vector<uint32_t> first_node_;  // Of each class.
  GraphDirectory directory_;
  std::string sections_;
};

}  // namespace

std::optional<EncodedGraph> build_graph(const Cells& cells, const Ground* ground) {
  const uint64_t worthwhile_runs =
      std::max(always_worthwhile_runs, cells.rect().cell_count() * 3 / 8);
  if (count_runs(cells) > worthwhile_runs) return std::nullopt;
  return GraphBuilder(cells, ground).encode_all();
}

}  // namespace patchcensus
