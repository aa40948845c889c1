#include "paint/stored.h"

#include "merge/summary_bytes.h"
#include "store/promised.h"

namespace patchcensus {
namespace {

constexpr FormatTag index_tag = "PClab002";
constexpr FormatTag fragment_tag = "PClap001";
constexpr FormatTag summaries_tag = "PClas002";
constexpr FormatTag rim_tag = "PClar001";

// Small blocks are for tests on small maps, so this is only a guard against a lie.
constexpr uint64_t max_tiles = 4 * max_labelled_blocks;

std::string name_of(const Rect& rect, std::string_view extension) {
  return fmt::format("{}-{}-{}-{}.{}", rect.col, rect.row, rect.cols, rect.rows, extension);
}

// A summary follows from its rectangle, so the list of parts decides the object's bytes. The region
// alone does not, because a pass that starts again may cut it in another way.
std::string name_of_summaries(const Rect& region, const std::vector<Rect>& parts) {
  Writer out;
  for (const Rect& part : parts) write(out, part);
  return name_of(region, fmt::format("{:016x}.summaries", checksum(out.take())));
}

std::string name_of(const FragmentName& fragment) {
  return fmt::format("{:016x}.labels", fragment.checksum);
}

// `decode` reads the body, and is also given the object's checksum.
template <class Decode>
auto load(Store& store, const std::string& key, FormatTag tag, Decode decode)
    -> Result<decltype(decode(std::declval<Reader&>(), 0))> {
  TRY_ASSIGN(const std::string bytes, get_promised(store, key, submit_again));
  const auto body = unseal(tag, bytes);
  if (!body) return damaged_object(key, body.error().message, submit_again);
  Reader in(*body);
  auto value = decode(in, seal_of(bytes));
  if (in.finished()) return value;
  return damaged_object(key, "is not a well-formed part of this labelled map", submit_again);
}

LabelLayout read_layout(Reader& in) {
  const LabelLayout layout{read_rect(in),
                           static_cast<int64_t>(in.number_up_to(labelled_block_side)),
                           in.number_up_to(1) == 1};
  const bool fits = !layout.bounds.empty() && layout.block_side >= least_block_side &&
                    layout.tile_count() <= max_tiles;
  return in.require(fits) ? layout : LabelLayout();
}

}  // namespace

void write(Writer& out, const std::vector<FragmentName>& names) {
  out.number(names.size());
  for (const FragmentName& name : names) {
    out.fixed(name.checksum);
    out.number(name.blocks);
    out.number(name.data_bytes);
  }
}

std::vector<FragmentName> read_fragment_names(Reader& in) {
  std::vector<FragmentName> names(in.count());
  for (FragmentName& name : names) {
    name = {in.fixed<uint64_t>(), in.number_up_to(max_tiles), in.number_up_to(UINT32_MAX)};
  }
  return names;
}

uint64_t LabelIndex::data_bytes() const {
  uint64_t bytes = 0;
  for (const FragmentName& fragment : fragments) bytes += fragment.data_bytes;
  return bytes;
}

bool LabelIndex::is_complete() const {
  uint64_t blocks = 0;
  for (const FragmentName& fragment : fragments) blocks += fragment.blocks;
  return blocks == layout.blocks_in(layout.bounds);
}

Result<> StoredLabels::put_index(const LabelIndex& index) const {
  Writer out;
  out.text(folder_);  // So that another job's index cannot pass for this one.
  write(out, index.layout.bounds);
  out.number(index.layout.block_side);
  out.number(index.layout.is_float ? 1 : 0);
  out.number(index.geo_tags.size());
  for (const TiffField& field : index.geo_tags) {
    out.fixed(field.tag);
    out.fixed(field.type);
    out.number(field.count);
    out.text(field.bytes);
  }
  write(out, index.fragments);
  return store_.put(folder_ + "labels", seal(index_tag, out.take()));
}

Result<LabelIndex> StoredLabels::index() const {
  return load(store_, folder_ + "labels", index_tag, [&](Reader& in, uint64_t /*checksum*/) {
    in.require(in.text() == folder_);
    LabelIndex index{read_layout(in)};
    index.geo_tags.resize(in.count());
    for (TiffField& field : index.geo_tags) {
      field = {in.fixed<uint16_t>(), in.fixed<uint16_t>(), in.number(), std::string(in.text())};
    }
    index.fragments = read_fragment_names(in);
    in.require(index.is_complete());
    return index;
  });
}

std::string StoredLabels::key_of(const FragmentName& name) const {
  return folder_ + name_of(name);
}

Result<FragmentName> StoredLabels::put_fragment(const LabelFragment& fragment) const {
  Writer out;
  out.number(fragment.blocks);
  out.text(fragment.data);
  out.number(fragment.tiles.size());
  for (const LabelFragment::Tile& tile : fragment.tiles) out.fixed(tile);
  const std::string bytes = seal(fragment_tag, out.take());
  const FragmentName name{seal_of(bytes), fragment.blocks, fragment.data.size()};
  TRY(store_.put(key_of(name), bytes));
  return name;
}

Result<LabelFragment> StoredLabels::fragment(const FragmentName& name,
                                             const LabelLayout& layout) const {
  return load(store_, key_of(name), fragment_tag, [&](Reader& in, uint64_t checksum) {
    LabelFragment fragment{.blocks = in.number(), .data = std::string(in.text())};
    in.require(checksum == name.checksum && fragment.blocks == name.blocks &&
               fragment.data.size() == name.data_bytes);
    const uint64_t tile_count = layout.tile_count();
    fragment.tiles.resize(in.count());
    for (LabelFragment::Tile& tile : fragment.tiles) {
      tile = {in.fixed<uint32_t>(), in.fixed<uint32_t>(), in.fixed<uint32_t>()};
      in.require(tile.number < tile_count &&
                 uint64_t{tile.offset_bytes} + tile.size_bytes <= fragment.data.size());
    }
    return fragment;
  });
}

Result<> StoredLabels::put_summaries(const Rect& rect, const std::vector<Summary>& parts) const {
  Writer out;
  out.text(folder_);
  std::vector<Rect> rects;
  for (const Summary& part : parts) {
    write(out, part);
    rects.push_back(part.rect);
  }
  return store_.put(folder_ + name_of_summaries(rect, rects), seal(summaries_tag, out.take()));
}

Result<std::vector<Summary>> StoredLabels::summaries(const Rect& rect,
                                                     const std::vector<Rect>& parts,
                                                     const Frame& frame) const {
  const std::string key = folder_ + name_of_summaries(rect, parts);
  return load(store_, key, summaries_tag, [&](Reader& in, uint64_t /*checksum*/) {
    in.require(in.text() == folder_);
    std::vector<Summary> found;
    for (const Rect& part : parts) {
      in.require(found.emplace_back(read_summary(in, frame)).rect == part);
    }
    return found;
  });
}

Result<> StoredLabels::put_rim(const Rect& rect, const RimLabels& labels) const {
  const std::string key = folder_ + name_of(rect, "rim");
  Writer out;
  out.text(key);
  out.number(labels.size());
  for (const double label : labels) out.fixed(label);
  return store_.put(key, seal(rim_tag, out.take()));
}

Result<RimLabels> StoredLabels::rim(const Rect& rect) const {
  const std::string key = folder_ + name_of(rect, "rim");
  return load(store_, key, rim_tag, [&](Reader& in, uint64_t /*checksum*/) {
    in.require(in.text() == key);
    RimLabels labels(in.count());
    for (double& label : labels) {
      label = in.fixed<double>();
      in.require(label > no_label);
    }
    return labels;
  });
}

}  // namespace patchcensus
