#include "analyses/kept_tree.h"

#include <malloc.h>

#include "base/first_error.h"
#include "base/in_parallel.h"
#include "base/process_memory.h"
#include "grid/grid_bytes.h"
#include "store/promised.h"

namespace patchcensus {
namespace {

constexpr FormatTag kept_tag = "PCkep001";

// A node of the tree in which a lead's parts are merged. In a list of nodes the parts come first,
// and the root last.
struct Node {
  Rect rect;
  std::optional<std::pair<size_t, size_t>> halves;
};

std::vector<Node> nodes_of(const std::vector<Part>& parts) {
  std::vector<Node> nodes;
  nodes.reserve(2 * parts.size());
  for (const Part& part : parts) nodes.push_back({part.branch.rect});
  std::vector<size_t> stack;
  for (size_t part = 0; part < parts.size(); ++part) {
    stack.push_back(part);
    for (uint32_t left = parts[part].merges_after; left > 0; --left) {
      const std::pair halves{stack.end()[-2], stack.back()};
      nodes.push_back({box_around(nodes[halves.first].rect, nodes[halves.second].rect), halves});
      stack.pop_back();
      stack.back() = nodes.size() - 1;
    }
  }
  return nodes;
}

// In `run`, the summaries of all leaves have just been freed, into heaps that the next step will
// not use. Giving the pages back takes time, so a small job keeps them.
void give_back_scouts_memory(const Inputs& inputs) {
  constexpr uint64_t large_bytes = 700'000'000;
  if (inputs.is_local && private_memory_bytes() > large_bytes) malloc_trim(0);
}

}  // namespace

KeptTree::KeptTree(Inputs inputs, const std::string& name)
    : inputs_(std::move(inputs)), prefix_(inputs_.scratch + name), bounds_(inputs_.bounds()) {}

Result<> KeptTree::keep(const std::vector<Part>& parts,
                        const std::vector<ByRegion<Summary>>& summaries) const {
  const MeasureSet measures = inputs_.measure_set();
  return store(summaries_key(parts), [&](Writer& out) {
    for (const ByRegion<Summary>& of_part : summaries) {
      out.number(of_part.size());
      for (const auto& [region, summary] : of_part) {
        out.number(region);
        write(out, summary, measures);
      }
    }
  });
}

Result<std::vector<ByRegion<Summary>>> KeptTree::kept(const std::vector<Part>& parts) const {
  const MeasureSet measures = inputs_.measure_set();
  std::vector<ByRegion<Summary>> summaries(parts.size());
  TRY(load(summaries_key(parts), [&](Reader& in) {
    for (size_t part = 0; part < parts.size(); ++part) {
      for (size_t left = in.count(); left > 0; --left) {
        const auto region = static_cast<uint32_t>(in.number());
        if (!in.require(inputs_.regions ? inputs_.regions->holds(region) : region == 0)) return;
        const Frame frame = frame_of(region);
        const Summary& summary = summaries[part][region] = read_summary(in, frame, measures);
        in.require(summary.rect == intersect(parts[part].branch.rect, frame.bounds));
      }
    }
  }));
  return summaries;
}

// A part that lies between a region's polygons has no summary for that region. It counts as no-data
// there.
Result<ByRegion<KeptTree::KeptLandscape>> KeptTree::kept_by_region(
    const std::vector<Part>& parts) const {
  TRY_ASSIGN(auto summaries, kept(parts));
  ByRegion<KeptLandscape> landscapes;
  for (const ByRegion<Summary>& of_part : summaries) {
    for (const auto& entry : of_part) landscapes.try_emplace(entry.first);
  }
  const std::vector<Node> nodes = nodes_of(parts);
  for (auto& entry : landscapes) {
    const Frame frame = frame_of(entry.first);
    KeptLandscape& landscape = entry.second;
    const std::function<bool(size_t)> gather = [&](size_t node) {
      const Rect rect = intersect(nodes[node].rect, frame.bounds);
      if (rect.empty()) return false;
      if (const auto& halves = nodes[node].halves) {
        const bool has_first = gather(halves->first);
        if (gather(halves->second) && has_first) ++landscape.merges_after.back();
        return true;
      }
      Findings unused;
      auto known = summaries[node].extract(entry.first);
      landscape.parts.push_back(node);
      landscape.summaries.push_back(known ? std::move(known.mapped())
                                          : label_uniform(no_data, rect, frame, unused));
      landscape.merges_after.push_back(0);
      return true;
    };
    gather(nodes.size() - 1);
  }
  return landscapes;
}

Frame KeptTree::frame_of(uint32_t region) const {
  if (!inputs_.regions) return inputs_.frame();
  return inputs_.job.frame(inputs_.map->info(), inputs_.regions->box_of(region));
}

std::string KeptTree::rim_key(const Rect& rect) const {
  return fmt::format("{}-{}-{}-{}-{}.rim", prefix_, rect.col, rect.row, rect.cols, rect.rows);
}

// A job that starts again may be cut otherwise, so the key tells how the parts were cut.
std::string KeptTree::summaries_key(const std::vector<Part>& parts) const {
  Writer cuts;
  for (const Part& part : parts) {
    write(cuts, part.branch.rect);
    cuts.number(part.branch.leaves);
  }
  return fmt::format("{}-{:016x}.summaries", prefix_, checksum(cuts.take()));
}

Result<> KeptTree::store(const std::string& key,
                         const std::function<void(Writer&)>& write_body) const {
  Writer out;
  out.text(key);  // So that another object cannot pass for this one.
  write_body(out);
  return inputs_.store->put(key, seal(kept_tag, out.take()));
}

// No part starts until all are stored, and a lead has some tens of them.
Result<> KeptTree::store_each(const std::vector<Part>& parts,
                              const std::function<void(size_t, Writer&)>& write_rim) const {
  FirstError error;
  in_parallel(inputs_.store->puts_at_once(), parts.size(), [&](const auto& next) {
    for (auto part = next(); part && !error.failed(); part = next()) {
      error.note(store(rim_key(rect_of(parts[*part])), std::bind_front(write_rim, *part)));
    }
  });
  return error.result();
}

Result<> KeptTree::load(const std::string& key,
                        const std::function<void(Reader&)>& read_body) const {
  TRY_ASSIGN(const std::string bytes, get_promised(*inputs_.store, key, submit_again));
  const auto body = unseal(kept_tag, bytes);
  if (!body) return damaged_object(key, body.error().message, submit_again);
  Reader in(*body);
  if (in.require(in.text() == key)) read_body(in);
  if (in.finished()) return {};
  return damaged_object(key, "is not a well-formed part of this job", submit_again);
}

KeptTree scouted_tree(Inputs inputs) {
  inputs.job = inputs.job.for_scouting();
  return {std::move(inputs), "scouted"};
}

Result<> hand_down_scouted_facts(const Inputs& inputs, const std::vector<Part>& parts) {
  if (!inputs.job.measures.needs.whole_patches) return {};
  const Job job = inputs.job.for_scouting();
  give_back_scouts_memory(inputs);
  TRY(scouted_tree(inputs).hand_down<PatchFacts>(parts, [&](const Frame& frame) {
    return [&job, &inputs, frame](Halves halves, std::span<const Patch> closed, Joined& joined) {
      return scout_merge(job.measure_set(inputs.map->info(), frame), halves, closed, joined);
    };
  }));
  give_back_scouts_memory(inputs);
  return {};
}

Result<ByRegion<std::vector<PatchFacts>>> scouted_facts(const Inputs& inputs, const Rect& leaf) {
  if (!inputs.job.measures.needs.whole_patches) return {};
  return scouted_tree(inputs).rim<PatchFacts>(leaf);
}

}  // namespace patchcensus
