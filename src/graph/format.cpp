#include "graph/format.h"

#include "grid/grid_bytes.h"

namespace patchcensus {
namespace {

constexpr FormatTag graph_tag = "PCgra003";
constexpr uint64_t max_links = 4 * max_graph_nodes;
constexpr uint64_t max_graph_bytes = 1 << 28;

// Sections follow one another in the directory's order, so their offsets need not be stored.
void write_section(Writer& out, const Section& section) {
  out.number(section.size_bytes);
  out.fixed(section.checksum);
}

Section read_section(Reader& in, uint64_t& offset) {
  const Section section{offset, in.number_up_to(max_graph_bytes - offset), in.fixed<uint64_t>()};
  offset += section.size_bytes;
  return section;
}

uint32_t read_up_to(Reader& in, uint64_t most) {
  return static_cast<uint32_t>(in.number_up_to(most));
}

}  // namespace

std::string encode(const GraphDirectory& directory) {
  Writer out;
  out.number(directory.no_data_cells);
  out.number(directory.on_ground ? 1 : 0);
  for (const uint32_t runs : directory.rim_runs) out.number(runs);
  write_section(out, directory.rim);
  out.number(directory.classes.size());
  for (const NodeGroup& group : directory.classes) {
    write_code(out, group.code);
    out.number(group.nodes);
    out.number(group.cells);
    write_section(out, group.section);
    if (directory.on_ground) write_section(out, group.ground);
  }
  out.number(directory.links.size());
  for (const LinkGroup& group : directory.links) {
    for (const uint32_t field : {group.low, group.high, group.links, group.face_links}) {
      out.number(field);
    }
    write_section(out, group.section);
    if (directory.on_ground) write_section(out, group.ground);
  }
  out.number(directory.edges.size());
  for (const Edge& edge : directory.edges) {
    write_code(out, edge.low);
    write_code(out, edge.high);
    out.number(edge.faces);
    out.number(edge.upright_faces);
    if (directory.on_ground) out.wide_number(edge.ground_length);
  }
  return seal(graph_tag, out.take());
}

Result<GraphDirectory> decode_graph_directory(std::string_view sealed) {
  TRY_ASSIGN(const std::string_view body, unseal(graph_tag, sealed));
  Reader in(body);
  uint64_t offset = 0;
  GraphDirectory directory{.no_data_cells = in.number(), .on_ground = in.number_up_to(1) == 1};
  for (uint32_t& runs : directory.rim_runs) runs = read_up_to(in, 1 << batch_side_bits);
  directory.rim = read_section(in, offset);

  uint32_t nodes_left = max_graph_nodes;
  directory.classes.resize(in.number_up_to(max_classes));
  for (NodeGroup& group : directory.classes) {
    group = {read_code(in), read_up_to(in, nodes_left), in.number(), read_section(in, offset)};
    if (directory.on_ground) group.ground = read_section(in, offset);
    in.require(group.code != no_data);
    nodes_left -= group.nodes;
  }
  directory.links.resize(in.count());
  for (LinkGroup& group : directory.links) {
    group = {read_up_to(in, max_classes), read_up_to(in, max_classes), read_up_to(in, max_links),
             read_up_to(in, max_links), read_section(in, offset)};
    if (directory.on_ground) group.ground = read_section(in, offset);
    in.require(group.low <= group.high && group.high < directory.classes.size() &&
               group.face_links <= group.links);
  }
  directory.edges.resize(in.count());
  for (Edge& edge : directory.edges) {
    edge = {read_code(in), read_code(in), in.number(), in.number(),
            directory.on_ground ? in.wide_number() : 0};
  }
  if (!in.finished()) return fail(Problem::damaged, "is not a well-formed graph");
  return directory;
}

}  // namespace patchcensus
