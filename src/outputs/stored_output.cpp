#include "outputs/stored_output.h"

#include "store/promised.h"

namespace patchcensus {
namespace {

constexpr FormatTag part_tag = "PCprt001";

void write_parts(Writer& out, const std::vector<OutputPart>& parts) {
  out.number(parts.size());
  for (const OutputPart& part : parts) {
    out.fixed(part.checksum);
    out.number(part.size_bytes);
    out.number(part.count);
    out.text(part.index);
  }
}

std::vector<OutputPart> read_parts(Reader& in) {
  std::vector<OutputPart> parts;
  for (size_t left = in.count(); left > 0 && in.ok(); --left) {
    parts.push_back({in.fixed<uint64_t>(), in.number_up_to(UINT32_MAX), in.number_up_to(UINT32_MAX),
                     std::string(in.text())});
  }
  return parts;
}

}  // namespace

std::string StoredOutput::key_of(const OutputPart& part) const {
  return fmt::format("{}{:016x}.{}", folder, part.checksum, name);
}

uint64_t StoredOutput::file_bytes() const {
  uint64_t bytes = head.size();
  for (const OutputPart& part : parts) bytes += part.size_bytes;
  return bytes;
}

uint64_t StoredOutput::count() const {
  uint64_t all = 0;
  for (const OutputPart& part : parts) all += part.count;
  return all;
}

Result<> StoredOutput::write_part(Store& store, OutputPart& part, std::string_view bytes) const {
  const std::string sealed = seal(part_tag, bytes);
  part.checksum = seal_of(sealed);
  return store.put(key_of(part), sealed);
}

Result<> StoredOutput::append_part(Store& store, std::string_view bytes) {
  parts.push_back({.size_bytes = bytes.size()});
  return write_part(store, parts.back(), bytes);
}

Result<std::string> StoredOutput::read_part(Store& store, const OutputPart& part) const {
  TRY_ASSIGN(std::string bytes, get_promised(store, key_of(part), submit_again));
  const auto body = unseal(part_tag, bytes);
  if (!body || seal_of(bytes) != part.checksum || body->size() != part.size_bytes) {
    return damaged_object(key_of(part), "is damaged", submit_again);
  }
  bytes.erase(0, part_tag.size()).resize(part.size_bytes);
  return bytes;
}

void write(Writer& out, const OutputParts& parts) {
  out.number(parts.size());
  for (const auto& [name, list] : parts) {
    out.text(name);
    write_parts(out, list);
  }
}

OutputParts read_output_parts(Reader& in) {
  OutputParts parts;
  for (size_t left = in.count(); left > 0 && in.ok(); --left) {
    const std::string name(in.text());
    in.require(parts.emplace(name, read_parts(in)).second);
  }
  return parts;
}

void write(Writer& out, const std::vector<StoredOutput>& outputs) {
  out.number(outputs.size());
  for (const StoredOutput& output : outputs) {
    out.text(output.name);
    out.number(output.kind == OutputKind::raster ? 1 : 0);
    out.text(output.head);
    write_parts(out, output.parts);
  }
}

std::vector<StoredOutput> read_stored_outputs(Reader& in, const std::string& folder) {
  std::vector<StoredOutput> outputs;
  for (size_t left = in.count(); left > 0 && in.ok(); --left) {
    outputs.push_back({std::string(in.text()),
                       in.number_up_to(1) == 1 ? OutputKind::raster : OutputKind::table, folder,
                       std::string(in.text()), read_parts(in)});
    in.require(!outputs.back().parts.empty());
  }
  return outputs;
}

}  // namespace patchcensus
