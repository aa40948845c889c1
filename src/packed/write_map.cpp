#include "packed/write_map.h"

#include <tbb/parallel_for.h>
#include <tbb/task_arena.h>

#include <set>

#include "base/byte_budget.h"
#include "base/check.h"
#include "base/first_error.h"
#include "base/memory_meter.h"
#include "base/pulse.h"
#include "grid/paste.h"
#include "net/side_by_side.h"
#include "packed/build_index.h"
#include "packed/overview.h"
#include "packed/pack.h"
#include "packed/revision.h"
#include "packed/shrink.h"

namespace patchcensus {
namespace {

// Sources are read in squares of this side, or in rows of them.
constexpr Shape chunk_shape{1024, 1024};

// A file in strips is read this many columns at a time, so that its width does not decide the
// memory that an import needs. Each strip of a wider one is decoded once for each such part.
constexpr int64_t widest_grain_cols = 16 * pack_side;

// One pack's blocks, in row-major order.
class PackBlocks {
 public:
  explicit PackBlocks(const Rect& pack) : pack_(pack), blocks_(blocks_of(pack).size()) {}

  // Different threads may add different cells at once. Requires: they are whole blocks of the pack.
  void add(const Cells& cells) {
    for (const Rect& block : blocks_of(cells.rect())) {
      blocks_[number_of_block(pack_, block)] = encode_block(cells, block);
    }
  }

  [[nodiscard]] std::set<Code> codes() const {
    std::set<Code> codes;
    for (const EncodedBlock& block : blocks_) codes.insert(block.codes.begin(), block.codes.end());
    return codes;
  }

  [[nodiscard]] EncodedPack encode() const { return encode_pack(pack_, blocks_); }

  // From the blocks as they are stored, so that no index can disagree with the cells.
  // Requires: they hold no more than max_classes classes.
  void decode(Cells& cells) const {
    const Reclass none;
    BlockDecoder decoder(pack_, cells, none);
    BlockRuns runs;
    for (const Rect& block : blocks_of(pack_)) {
      CHECK(open_block(blocks_[number_of_block(pack_, block)].bytes, block, runs) &&
                decoder.add(runs, block),
            "the block {} does not read back", to_string(block));
    }
  }

 private:
  Rect pack_;
  std::vector<EncodedBlock> blocks_;
};

Result<PackList> list_of(size_t index, const PackEntry& entry, std::set<Code> codes) {
  codes.erase(no_data);
  PackList list{.entries = {{index, entry}}};
  TRY(list.add({.classes = {codes.begin(), codes.end()}}));
  return list;
}

// Building takes 45 MB for farmland and 110 MB for a city, so not every thread may do it at once.
// The estimate is fitted to four real maps and two synthetic ones. It only paces the builds.
Result<std::string> fold_within_budget(const MapInfo& map, const PackBlocks& blocks,
                                       const PackEntry& entry) {
  static ByteBudget budget(1'600'000'000);
  const uint64_t likely_bytes = uint64_t{entry.estimated_patches} * (map.ground ? 900 : 540);
  const ByteBudget::Share share(budget,
                                28'000'000 + std::min(likely_bytes, most_bytes_to_build_index));
  Cells cells;
  blocks.decode(cells);
  const uint64_t identity = index_identity(map, cells.rect(), entry);
  return fold_within_limit(std::move(cells), map, identity);
}

// A bucket takes far longer to answer than to take the bytes.
Result<> put_all(Store& store,
                 const std::vector<std::pair<std::string, std::string_view>>& objects) {
  std::vector<std::optional<Result<>>> outcomes(objects.size());
  const auto put = [&](size_t i) { outcomes[i] = store.put(objects[i].first, objects[i].second); };
  if (store.is_remote() && store.puts_at_once() > 1) side_by_side(objects.size(), put);
  for (size_t i = 0; i < objects.size(); ++i) {
    if (!outcomes[i]) put(i);
    TRY(*outcomes[i]);
  }
  return {};
}

Result<PackList> store_pack(const MapInfo& map, size_t index, const PackBlocks& blocks,
                            const MapDestination& to) {
  const std::set<Code> codes = blocks.codes();
  if (codes.size() == 1) return list_of(index, {.uniform = *codes.begin()}, codes);
  auto [bytes, entry] = blocks.encode();
  TRY_ASSIGN(PackList list, list_of(index, entry, codes));
  if (to.before_storing) TRY(to.before_storing(bytes.size()));
  Pack pack;
  pack.bytes = std::move(bytes);
  const std::string key = to.folder + pack_name(index, entry.checksum);
  std::vector<std::pair<std::string, std::string_view>> objects{{key, pack.bytes}};
  std::string table;
  if (to.with_tables && gets_a_table(entry)) {
    TRY(pack.open(PackGrid(map.shape).rect_of(index), entry));
    objects.emplace_back(key + table_ending, table = encode_table(pack.table(), entry));
  }
  std::string view_bytes;
  if (to.with_overviews) {
    thread_local Cells cells;
    blocks.decode(cells);
    const Cells view = shrink(cells, view_level);
    list.thumbnails[index] = thumbnail_of(view, map.shape);
    objects.emplace_back(to.folder + view_name(index, entry),
                         view_bytes = encode_view(view, entry));
  }
  TRY(put_all(to.store, objects));
  if (to.copies != nullptr) to.copies->put(key, pack.bytes);
  if (to.cache != nullptr) {
    MemoryMeter apart;  // The build has a limit of its own, and frees on another thread.
    const MeteredMemory not_the_imports(apart);
    // If there is no room now, it is built later, like an index that was lost.
    if (const auto fold = fold_within_budget(map, blocks, entry)) {
      to.cache->put(to.folder + index_name(index, entry), *fold);
    }
  }
  return list;
}

Result<PackList> write_pack(const CellSource& source, size_t index, const MapDestination& to) {
  const Rect rect = PackGrid(source.info().shape).rect_of(index);
  if (const auto code = source.uniform_code(rect))
    return list_of(index, {.uniform = code}, {*code});
  thread_local Cells cells;
  PackBlocks blocks(rect);
  // A block of a file that straddles two reads is decoded for both, so those get one large read.
  const Shape step =
      source.chunk_shape() == chunk_shape ? chunk_shape : Shape{pack_side, pack_side};
  for (const Rect& chunk : tiles_of(rect, step)) {
    TRY(source.read(chunk, cells));
    blocks.add(cells);
  }
  return store_pack(source.info(), index, blocks, to);
}

class Import {
 public:
  Import(const CellSource& source, const MapDestination& to, const ProgressSink& progress)
      : source_(source), to_(to), progress_(progress) {}

  Result<PackList> run(const Rect& rect) {
    if (const Revision* const revision = as_revision(source_)) {
      TRY(write_changes(*revision, rect));
    } else if (const Shape grain = import_grain(source_); grain.cols > pack_side) {
      for (const Rect& row : tiles_of(rect, grain)) {
        if (!source_.is_gap(row)) {
          write_row_of_packs(row);
        } else {
          write_each_pack(row);
        }
      }
    } else {
      write_each_pack(rect);
    }
    TRY(error_.result());
    return std::move(packs_);
  }

 private:
  void for_each(size_t count, const std::function<Result<>(size_t)>& step) {
    tbb::parallel_for(size_t{0}, count, [&](size_t i) {
      if (to_.abandoned != nullptr && *to_.abandoned) {
        error_.note<void>(fail(Problem::failed, "The import was abandoned."));
      }
      if (!error_.failed()) error_.note(step(i));
      show_life();
    });
  }

  Result<> add(const Result<PackList>& pack) {
    if (!pack) return fail(pack.error());
    if (progress_) progress_(grid_.rect_of(pack->entries.begin()->first).cell_count());
    const std::lock_guard lock(mutex_);
    return packs_.add(*pack);
  }

  void write_each_pack(const Rect& rect) {
    const auto indexes = grid_.touching(rect);
    for_each(indexes.size(), [&](size_t i) { return add(write_pack(source_, indexes[i], to_)); });
  }

  Result<> write_changes(const Revision& revision, const Rect& rect) {
    TRY_ASSIGN(packs_, copy_unchanged_packs(revision, rect, to_));
    std::vector<size_t> changed = grid_.touching(rect);
    std::erase_if(changed, [&](size_t pack) { return packs_.entries.contains(pack); });
    for (const auto& [pack, entry] : packs_.entries) {
      if (progress_) progress_(grid_.rect_of(pack).cell_count());
    }
    for_each(changed.size(), [&](size_t i) { return add(write_pack(source_, changed[i], to_)); });
    return {};
  }

  // For a file in strips, which reading pack by pack would decode once for each chunk across.
  // Holds one row of chunks as cells, and one row of packs compressed.
  void write_row_of_packs(const Rect& rect) {
    const auto indexes = grid_.touching(rect);
    std::vector<PackBlocks> packs;
    packs.reserve(indexes.size());
    for (const size_t index : indexes) packs.emplace_back(grid_.rect_of(index));
    const int64_t rows = rect.cols > widest_grain_cols / 4 ? block_side : chunk_shape.rows;
    for (const Rect& row : tiles_of(rect, {max_side_cells, rows})) {
      encode_row(row, packs);
      error_.note(check_memory_limit());  // Noise does not shrink.
    }
    for_each(packs.size(),
             [&](size_t i) { return add(store_pack(source_.info(), indexes[i], packs[i], to_)); });
  }

  void encode_row(const Rect& row, std::vector<PackBlocks>& packs) {
    const int64_t step = source_.chunk_shape().rows;
    std::vector<Cells> bands(divide_up(row.end_row(), step) - row.row / step);
    for_each(bands.size(), [&](size_t i) {
      const Rect band{row.col, (row.row / step + static_cast<int64_t>(i)) * step, row.cols, step};
      return source_.read(intersect(band, row), bands[i]);
    });
    const auto rects = tiles_of(row, chunk_shape);
    for_each(rects.size(), [&](size_t i) -> Result<> {
      Cells cells;
      Paste paste(rects[i], cells);
      for (const Cells& band : bands) TRY(paste.add(band));
      packs[(rects[i].col - row.col) / pack_side].add(cells);
      return {};
    });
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
  const int64_t cols = std::min(source.chunk_shape().cols, widest_grain_cols);
  return {divide_up(cols, pack_side) * pack_side, pack_side};
}

Result<PackList> write_packs(const CellSource& source, const Rect& rect, const MapDestination& to,
                             int threads, const ProgressSink& progress) {
  return tbb::task_arena(threads).execute([&] { return Import(source, to, progress).run(rect); });
}

Result<Manifest> write_manifest(const MapInfo& info, const PackList& packs,
                                const MapDestination& to) {
  Manifest manifest{.info = info, .classes = packs.classes};
  manifest.info.sampled_classes = manifest.classes;
  for (const auto& [index, entry] : packs.entries) {
    if (index == manifest.packs.size()) manifest.packs.push_back(entry);
  }
  if (manifest.packs.size() != manifest.grid().count()) {
    return fail(Problem::failed, "The import wrote {} packs of {}; please report this as a bug.",
                manifest.packs.size(), manifest.grid().count());
  }
  const std::string bytes = encode(manifest);
  manifest.checksum = seal_of(bytes);
  if (to.with_overviews) {
    TRY(to.store.put(to.folder + overview_name, encode_overview(packs.thumbnails, manifest)));
  }
  TRY(to.store.put(to.folder + manifest_name, bytes));
  return manifest;
}

Result<Manifest> write_packed_map(const CellSource& source, const MapDestination& to, int threads,
                                  const ProgressSink& progress) {
  TRY(check_importable(source.info().shape));
  TRY_ASSIGN(const PackList packs,
             write_packs(source, source.info().rect(), to, threads, progress));
  TRY(source.check_unchanged());
  MapInfo info = source.info();
  info.warnings = all_warnings_of(source);
  if (auto values = source.values_met(); !values.values.empty() && !info.recoding.rules.empty())
    info.recoding.source = std::move(values);
  return write_manifest(info, packs, to);
}

}  // namespace patchcensus
