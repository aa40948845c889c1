#include "packed/write_map.h"

#include <tbb/parallel_for.h>
#include <tbb/task_arena.h>

#include "base/check.h"
#include "base/first_error.h"
#include "chips/build_chips.h"
#include "graph/build.h"
#include "grid/paste.h"
#include "packed/block.h"
#include "packed/overview.h"
#include "packed/shrink.h"

namespace patchcensus {
namespace {

Result<PackList> list_of(size_t index, const PackEntry& entry,
                         const std::vector<EncodedBlock>& blocks) {
  PackList list{.entries = {{index, entry}}};
  for (const EncodedBlock& block : blocks) {
    PackList found{.classes = block.codes};
    std::erase(found.classes, no_data);
    TRY(list.add(found));
  }
  return list;
}

// From the blocks as they are stored, so that no index can disagree with the cells.
// Requires: they hold no more than max_classes classes.
Cells cells_of(const Rect& rect, const std::vector<EncodedBlock>& blocks) {
  Cells cells;
  Cells block;
  Paste paste(rect, cells);
  const auto rects = blocks_of(rect);
  for (size_t i = 0; i < rects.size(); ++i) {
    CHECK(decode_block(blocks[i].bytes, rects[i], block) && paste.add(block),
          "the block {} does not read back", to_string(rects[i]));
  }
  return cells;
}

Result<> store_indexes(const MapInfo& map, size_t index, const Cells& cells,
                       const MapDestination& to, PackList& list) {
  PackEntry& entry = list.entries[index];
  if (const auto graph = build_graph(cells, map.ground.get())) {
    entry.graph = graph->entry();
    TRY(to.store.put(to.folder + graph_name(index, entry.graph->checksum), graph->bytes));
  }
  if (entry.graph && to.with_chips) {
    const EncodedGraph chips = build_chips(cells, map.ground.get());
    entry.chips = chips.entry();
    TRY(to.store.put(to.folder + chips_name(index, entry.chips->checksum), chips.bytes));
  }
  if (!to.with_overviews) return {};
  const Cells view = shrink(cells, view_level);
  list.stamps[index] = stamp_of(view, map.shape);
  return to.store.put(to.folder + view_name(index, entry), encode_view(view, entry));
}

Result<PackList> store_pack(const MapInfo& map, size_t index,
                            const std::vector<EncodedBlock>& blocks, const MapDestination& to) {
  const auto& codes = blocks.front().codes;
  if (codes.size() == 1 &&
      std::ranges::all_of(blocks, [&](const auto& block) { return block.codes == codes; })) {
    return list_of(index, {.uniform = codes.front()}, blocks);
  }
  const std::string bytes = encode_pack(blocks);
  TRY_ASSIGN(PackList list,
             list_of(index, {.checksum = seal_of(bytes), .size_bytes = bytes.size()}, blocks));
  TRY(to.store.put(to.folder + pack_name(index, seal_of(bytes)), bytes));
  if (to.with_graphs) {
    TRY(store_indexes(map, index, cells_of(PackGrid(map.shape).rect_of(index), blocks), to, list));
  }
  return list;
}

Result<PackList> write_pack(const CellSource& source, size_t index, const MapDestination& to) {
  const Rect rect = PackGrid(source.info().shape).rect_of(index);
  if (const auto code = source.uniform_code(rect)) {
    return store_pack(source.info(), index, {{.codes = {*code}}}, to);
  }
  thread_local Cells cells;
  std::vector<EncodedBlock> blocks;
  for (const Rect& block : blocks_of(rect)) {
    TRY(source.read(block, cells));
    blocks.push_back(encode_block(cells));
  }
  return store_pack(source.info(), index, blocks, to);
}

class Import {
 public:
  Import(const CellSource& source, const MapDestination& to, const ProgressSink& progress)
      : source_(source), to_(to), progress_(progress) {}

  Result<PackList> run(const Rect& rect) {
    if (import_grain(source_).cols > pack_side) {
      for (const size_t first : grid_.touching({0, rect.row, 1, rect.rows})) {
        write_row_of_packs(first);
      }
    } else {
      const auto indexes = grid_.touching(rect);
      for_each(indexes.size(), [&](size_t i) { return add(write_pack(source_, indexes[i], to_)); });
    }
    TRY(error_.result());
    return std::move(packs_);
  }

 private:
  void for_each(size_t count, const std::function<Result<>(size_t)>& step) {
    tbb::parallel_for(size_t{0}, count, [&](size_t i) {
      if (!error_.failed()) error_.note(step(i));
    });
  }

  Result<> add(const Result<PackList>& pack) {
    if (!pack) return fail(pack.error());
    if (progress_) progress_(grid_.rect_of(pack->entries.begin()->first).cell_count());
    const std::lock_guard lock(mutex_);
    return packs_.add(*pack);
  }

  // For a file in strips, which reading pack by pack would decode once for each block across.
  // Holds one row of blocks as cells, and one row of packs compressed.
  void write_row_of_packs(size_t first) {
    const Rect pack = grid_.rect_of(first);
    std::vector<std::vector<EncodedBlock>> packs(grid_.cols());
    for (const Rect& left : blocks_of({0, pack.row, 1, pack.rows})) {
      auto blocks = encode_row({0, left.row, source_.info().shape.cols, left.rows});
      for (size_t i = 0; i < blocks.size(); ++i) {
        packs[i / (pack_side / block_side)].push_back(std::move(blocks[i]));
      }
    }
    for_each(packs.size(),
             [&](size_t i) { return add(store_pack(source_.info(), first + i, packs[i], to_)); });
  }

  std::vector<EncodedBlock> encode_row(const Rect& row) {
    const int64_t step = source_.chunk_shape().rows;
    std::vector<Cells> bands(divide_up(row.end_row(), step) - row.row / step);
    for_each(bands.size(), [&](size_t i) {
      const Rect band{0, (row.row / step + static_cast<int64_t>(i)) * step, row.cols, step};
      return source_.read(intersect(band, row), bands[i]);
    });
    const auto rects = blocks_of(row);
    std::vector<EncodedBlock> blocks(rects.size());
    for_each(rects.size(), [&](size_t i) -> Result<> {
      Cells cells;
      Paste paste(rects[i], cells);
      for (const Cells& band : bands) TRY(paste.add(band));
      blocks[i] = encode_block(cells);
      return {};
    });
    return blocks;
  }

  const CellSource& source_;
  const MapDestination& to_;
  const ProgressSink& progress_;
  const PackGrid grid_{source_.info().shape};
  FirstError error_;
  std::mutex mutex_;
  PackList packs_;
};

}  // namespace

Result<> check_importable(Shape shape) {
  if (PackGrid(shape).count() <= max_packs) return {};
  return fail(Problem::bad_input, "A map of {} x {} cells is too large to import; cut it in parts.",
              shape.cols, shape.rows);
}

Shape import_grain(const CellSource& source) {
  const bool in_strips = source.chunk_shape().cols > pack_side;
  return {in_strips ? source.info().shape.cols : pack_side, pack_side};
}

Result<PackList> write_packs(const CellSource& source, const Rect& rect, const MapDestination& to,
                             int threads, const ProgressSink& progress) {
  return tbb::task_arena(threads).execute([&] { return Import(source, to, progress).run(rect); });
}

Result<Manifest> write_manifest(const MapInfo& info, const PackList& packs,
                                const MapDestination& to) {
  Manifest manifest{.info = info, .classes = packs.classes};
  for (const auto& [index, entry] : packs.entries) {
    if (index == manifest.packs.size()) manifest.packs.push_back(entry);
  }
  if (manifest.packs.size() != manifest.grid().count()) {
    return fail(Problem::failed, "The import wrote {} packs of {}; please report this as a bug.",
                manifest.packs.size(), manifest.grid().count());
  }
  if (to.with_overviews) {
    TRY(to.store.put(to.folder + overview_name, encode_overview(packs.stamps, manifest)));
  }
  TRY(to.store.put(to.folder + manifest_name, encode(manifest)));
  return manifest;
}

Result<Manifest> write_packed_map(const CellSource& source, const MapDestination& to, int threads,
                                  const ProgressSink& progress) {
  TRY(check_importable(source.info().shape));
  TRY_ASSIGN(const PackList packs,
             write_packs(source, source.info().rect(), to, threads, progress));
  return write_manifest(source.info(), packs, to);
}

}  // namespace patchcensus
