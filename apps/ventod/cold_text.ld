/* Moves code that a running daemon does not execute into a segment of its own, which then stays on disk.
   A pattern that matches too much or nothing costs only memory. See journal/daemon-footprint.md. */
SECTIONS
{
  .text.cold : ALIGN(CONSTANT(MAXPAGESIZE))
  {
    /* Error paths and exception handling. */
    *(.text.unlikely .text.unlikely.*)
    *libgcc_eh.a:(.text .text.*)
    *libstdc++.a:cp-demangle.o(.text .text.*)

    /* Any use of a stream links the methods of every locale facet. Only their constructors run. */
    *libstdc++.a:*locale-inst.o(.text._ZNK*)
    *libstdc++.a:*shim_facets.o(.text._Z*)
    *libstdc++.a:fstream-inst.o(.text._Z*)
    *libstdc++.a:*wstring-inst.o(.text._Z*)

    /* sodium_init links these algorithms. */
    *libsodium.a:*argon2-fill-block*(.text .text.*)
    *libsodium.a:*sandy2x.o(.text .text.*)
    *libsodium.a:*salsa20_xmm6*(.text .text.*)
    *libsodium.a:*poly1305_sse2.o(.text .text.*)

    /* Only a slow link with user traffic compresses its messages. */
    *libz.a:(.text .text.* .rodata .rodata.*)

    /* The floating-point and debug formats of fmt. */
    *(.text._Z*N3fmt*write_float* .text._ZN3fmt*float* .text._ZN3fmt*escaped* .text._ZN3fmt*dragon* .text._ZN3fmt*bigint*)
  }
  . = ALIGN(CONSTANT(MAXPAGESIZE));
}
INSERT AFTER .rodata;
