#include "analyses/density/density.h"

namespace patchcensus {

void DensitySums::add(const DensitySums& other) {
  with_data += other.with_data;
  for (size_t i = 0; i < classes.size(); ++i) classes[i] += other.classes[i];
  fad += other.fad;
  fac += other.fac;
}

void DensitySums::write(Writer& out) const {
  const auto put = [&](const Amount& amount) {
    out.number(amount.cells);
    out.wide(amount.size);
  };
  put(with_data);
  std::ranges::for_each(classes, put);
  out.wide(fad);
  out.wide(fac);
}

DensitySums DensitySums::read(Reader& in) {
  DensitySums sums;
  sums.with_data = {in.number(), in.wide()};
  for (Amount& amount : sums.classes) amount = {in.number(), in.wide()};
  sums.fad = in.wide();
  sums.fac = in.wide();
  return sums;
}

}  // namespace patchcensus
