"""Reads and changes what a program or a library needs from the dynamic linker."""

import re
import struct
import subprocess
import sys
from pathlib import Path

from elftools.elf.elffile import ELFFile
from elftools.elf.hash import ELFHashTable

# On Debian 12 these two functions are all that keeps the program from glibc 2.34 and GCC 11's C++
# library, which Red Hat 9 has. Each has an older version with the same arguments and results.
OLDER_VERSIONS = {
    "hypot": "GLIBC_2.2.5",
    "_ZNSt18condition_variable4waitERSt11unique_lockISt5mutexE": "GLIBCXX_3.4.11",
}


def patchelf(*words):
    return subprocess.check_output([Path(sys.executable).with_name("patchelf"), *words], text=True)


def needed_by(path):
    return patchelf("--print-needed", path).split()


def paths_of_libraries(program):
    """Where this machine finds each library that the program needs, directly or not."""
    return dict(re.findall(r"(\S+) => (/\S+)", subprocess.check_output(["ldd", program], text=True)))


def library_name(file_name):
    """libcurl, for both Debian's libcurl.so.4 and a wheel's libcurl-48f56f56.so.4.8.0."""
    return re.sub(r"(-[0-9a-f]{8})?\.so.*", "", file_name)


def relax_versions(path):
    """Asks for the OLDER_VERSIONS, and for no version of libcurl, as only Debian's copy has any.

    patchelf cannot drop an entry of the table of required versions, so we overwrite it in place.
    """
    with open(path, "r+b") as file:
        elf = ELFFile(file)
        names = elf.get_section_by_name(".dynstr").data()
        symbols_of = _symbols_by_version(elf)

        def write(offset, number):
            file.seek(offset)
            file.write(struct.pack("<I", number))

        def require(entry, version):
            write(entry, ELFHashTable.elf_hash(version))
            write(entry + 8, names.index(f"{version}\0".encode()))

        for library, library_entry, index, entry in list(_required_versions(elf)):
            older = {OLDER_VERSIONS.get(symbol) for symbol in symbols_of.get(index, [])}
            if library_name(library) == "libcurl":
                # A library without versions satisfies a version that is asked of any other library.
                write(library_entry + 4, names.index(b"libc.so.6\0"))
                require(entry, "GLIBC_2.2.5")
            elif len(older) == 1 and None not in older:
                require(entry, older.pop())


def _symbols_by_version(elf):
    versions = elf.get_section_by_name(".gnu.version")
    symbols = {}
    for symbol in versions.iter_symbols():
        symbols.setdefault(symbol["ndx"], []).append(symbol.name)
    return symbols


def _required_versions(elf):
    """Yields a library, the offset of its Verneed, a version's index and that of its Vernaux."""
    table = elf.get_section_by_name(".gnu.version_r")
    library_entry = table["sh_offset"]
    for library, versions in table.iter_versions():
        entry = library_entry + library["vn_aux"]
        for version in versions:
            yield library.name, library_entry, version["vna_other"], entry
            entry += version["vna_next"]
        library_entry += library["vn_next"]
