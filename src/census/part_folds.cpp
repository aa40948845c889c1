#include "census/part_folds.h"

#include "base/memo.h"
#include "base/shortcuts.h"
#include "census/pyramid.h"
#include "census/reuse.h"
#include "index/fold.h"
#include "net/sha256.h"
#include "packed/build_index.h"
#include "packed/packed_map.h"
#include "regions/masked_source.h"

namespace patchcensus {
namespace {

constexpr uint64_t least_cells = 1 << 18;

// Building a fold takes as long as labeling its cells seven times, or longer.
constexpr uint32_t least_askings_before = 7;

// A chore holds its spans while it waits.
constexpr size_t most_spans = 4 * pack_side;

std::string name_of_fold(const PackedMap& map, const MapIndex& index, const Rect& part) {
  const size_t pack = map.manifest().grid().index_at(part.col, part.row);
  Writer out;
  out.fixed(index_identity(map.info(), part, map.manifest().packs[pack]));
  out.fixed(map.is_transposed());
  out.raw(key_of_shape(index, part));
  return fmt::format("{}part-{}{}", map.folder(), sha256_of(out.take()), index_extension);
}

Result<> build(const PackedMap& map, const Rect& part, const std::vector<RowSpan>& spans,
               const std::string& name) {
  if (map.cache()->has(name) || !map.cache()->would_keep(name, part.cell_count() / 8)) return {};
  Cells cells;
  TRY(map.read(part, cells));
  TRY_ASSIGN(const uint8_t blank, byte_for_no_data(cells, {}));
  blank_all_but(spans, blank, cells);
  TRY_ASSIGN(const std::string bytes,
             fold_within_limit(std::move(cells), map.info(), checksum(name)));
  map.cache()->put(name, bytes);
  return {};
}

}  // namespace

bool load_fold_of_part(const MapIndex& index, const Rect& part, const FoldQuery& query,
                       LoadedFold& fold) {
  if (part.cell_count() < least_cells) return false;
  const auto [map, is_cut] = index.origin_of(part);
  if (map == nullptr || map->cache() == nullptr || !map->is_on_worker()) return false;
  if (map->uniform_code(part) || (!is_cut && part == pack_at(part, map->info()))) return false;

  const std::string name = name_of_fold(*map, index, part);
  FoldState state = FoldState::damaged;
  const bool is_built = map->cache()->read(name, [&](const FileReader& file) {
    state = load_fold(counted_reader(file), checksum(name), query, fold);
    return state != FoldState::damaged;
  });
  if (state == FoldState::loaded) {
    note_taken(Shortcut::fold_of_part);
    count_reused_cells(part.cell_count());
  }
  if (is_built) return state == FoldState::loaded;

  // A full cache keeps none of these, so each further try waits twice as long.
  const uint32_t before = process_memo().count_asking(map->memo_key() + name);
  if (before < least_askings_before || !std::has_single_bit(before + 1) || before > 127)
    return false;
  if (auto spans = index.spans_of(part); spans.size() <= most_spans) {
    map->run_later(name, [part, spans = std::move(spans), name](const PackedMap& same) {
      std::ignore =
          build(same, part, spans, name);  // A census reports what is wrong with the cells.
    });
  }
  return false;
}

}  // namespace patchcensus
