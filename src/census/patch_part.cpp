#include "census/patch_part.h"

#include <utility>

#include "grid/rect.h"

namespace patchcensus {
namespace {

constexpr FormatTag part_tag = "PCpat005";

void write_form(Writer& out, const TableForm& form) {
  out.fixed(form.cell.width_m);
  out.fixed(form.cell.height_m);
  out.number(form.cell.known ? 1 : 0);
  out.fixed(form.cell.ground);
  out.number(form.cores ? 1 : 0);
  out.number(form.map_cols);
  out.number(form.regions ? 1 : 0);
}

TableForm read_form(Reader& in) {
  return {{in.fixed<double>(), in.fixed<double>(), in.number() != 0, in.fixed<GroundUnits>()},
          in.number() != 0,
          static_cast<int64_t>(in.number_up_to(max_side_cells)),
          in.number() != 0};
}

// Returns the block's number of patches. Without a sink, it only checks the block.
size_t read_block(Reader& in, const TableForm& form, std::span<Patch> room, const RowSink& take) {
  const size_t count = in.number_up_to(block_patches);
  const StoredBlock block(in, count);
  if (take) block.expand(room.first(count));
  for (size_t at = 0; at < count && in.ok();) {
    const std::string_view region = form.regions ? in.text() : "";
    const size_t rows = form.regions ? in.number_up_to(count - at) : count;
    if (take) take(room.subspan(at, rows), region);
    at += rows;
  }
  return count;
}

}  // namespace

PartWriter::PartWriter(const TableForm& form) : form_(form) {
  write_form(out_, form_);
}

// Three in four are small. By themselves they need few bits, but one large patch widens its block.
void PartWriter::add(std::span<const Patch> patches, const std::string& region) {
  constexpr uint64_t large_cells = 16;
  for (const bool large : {true, false}) {
    for (const Patch& patch : patches) {
      if ((patch.area_cells >= large_cells) != large) continue;
      block_.add(patch);
      note_added(1, region);
    }
  }
}

void PartWriter::add(const PatchBatch& batch, const std::string& region) {
  if (batch.ground_area != nullptr) {
    return for_all_patches(batch, [&](std::span<const Patch> patches) { add(patches, region); });
  }
  for (size_t at = 0; at < batch.size;) {
    const size_t before = block_.size();
    at += block_.add(batch.from(at));
    note_added(block_.size() - before, region);
  }
}

void PartWriter::note_added(size_t count, const std::string& region) {
  if (form_.regions && count > 0) {
    if (regions_.empty() || regions_.back().region != region) regions_.push_back({region});
    regions_.back().patches += count;
  }
  if (block_.is_full()) write_block(block_patches);
}

void PartWriter::write_block(size_t count) {
  // Pages that are only reserved cost nothing, and growing by steps would copy all several times.
  constexpr size_t usual_part_bytes = 2 << 20;
  if (written_ == block_patches) out_.reserve(usual_part_bytes);
  out_.number(count);
  block_.write(out_, count);
  written_ += count;
  while (form_.regions && count > 0) {
    const size_t rows = std::min(count, regions_.front().patches);
    out_.text(regions_.front().region);
    out_.number(rows);
    count -= rows;
    if ((regions_.front().patches -= rows) == 0) regions_.pop_front();
  }
}

std::string PartWriter::take() {
  if (block_.size() > 0) write_block(block_.size());
  std::string sealed = seal(part_tag, std::exchange(out_, {}).take());
  written_ = 0;
  write_form(out_, form_);
  return sealed;
}

Result<PatchPart> decode_patch_part(std::string_view sealed) {
  TRY_ASSIGN(const std::string_view body, unseal(part_tag, sealed));
  Reader in(body);
  PatchPart part{.form = read_form(in), .blocks = std::string(in.rest())};
  while (!in.at_end()) part.patches += read_block(in, part.form, {}, nullptr);
  if (!in.finished()) return fail(Problem::damaged, "is not a well-formed part of a patch table");
  return part;
}

void for_all_rows(const PatchPart& part, const RowSink& take) {
  std::vector<Patch> room(block_patches);
  for (Reader in(part.blocks); !in.at_end();) read_block(in, part.form, room, take);
}

std::string to_csv(const PatchPart& part) {
  constexpr size_t usual_row_bytes = 36;
  std::string csv;
  csv.reserve(part.patches * usual_row_bytes);
  for_all_rows(part, [&](std::span<const Patch> patches, std::string_view region) {
    append_patch_csv(patches, part.form, csv, std::string(region));
  });
  return csv;
}

}  // namespace patchcensus
