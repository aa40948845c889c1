#include "exec/table_writer.h"

namespace patchcensus {
namespace {

// A part is stored once it has this many, and so has less than a step more.
constexpr size_t patches_per_part = 1 << 18;
constexpr size_t patches_in_a_step = 1 << 16;

}  // namespace

Result<> TableWriter::add(std::span<const Patch> patches, const std::string& region) {
  for (size_t at = 0; at < patches.size(); at += patches_in_a_step) {
    waiting_.add(patches.subspan(at, std::min(patches_in_a_step, patches.size() - at)), region);
    TRY(flush_at(patches_per_part));
  }
  return {};
}

Result<> TableWriter::add(const PatchBatch& batch, const std::string& region) {
  for (size_t at = 0; at < batch.size; at += patches_in_a_step) {
    waiting_.add(batch.from(at, patches_in_a_step), region);
    TRY(flush_at(patches_per_part));
  }
  return {};
}

Result<> TableWriter::finish(std::vector<TablePart>& table) {
  TRY(flush_at(1));
  table.insert(table.end(), parts_.begin(), parts_.end());
  return {};
}

Result<> TableWriter::flush_at(uint64_t patches) {
  const uint64_t count = waiting_.patches();
  if (count < patches) return {};
  const std::string bytes = waiting_.take();
  parts_.push_back(
      {fmt::format("{}{:016x}.patches", folder_, seal_of(bytes)), seal_of(bytes), count});
  return store_.put(parts_.back().key, bytes);
}

void write(Writer& out, const std::vector<TablePart>& table) {
  out.number(table.size());
  for (const TablePart& part : table) {
    out.text(part.key);
    out.fixed(part.checksum);
    out.number(part.patches);
  }
}

std::vector<TablePart> read_table(Reader& in) {
  std::vector<TablePart> table;
  for (size_t left = in.count(); left > 0 && in.ok(); --left) {
    table.push_back({std::string(in.text()), in.fixed<uint64_t>(), in.number()});
  }
  return table;
}

}  // namespace patchcensus
