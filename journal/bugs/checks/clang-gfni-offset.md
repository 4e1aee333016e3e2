# Clang 16 built a parity kernel that gave wrong bytes

Built with Clang 16 at `-O2`, on a CPU with GFNI and AVX-512, three parity tests and the simulator failed.

Clang folds the broadcast of a 64-bit matrix into `vgf2p8affineqb`, and encodes the short offset with the wrong scale. The disassembly had
`0x40(%rdx,%r11,8){1to8}` where the source means 8 bytes. So the loop, once unrolled, multiplied by another piece's factor.

An empty `asm` statement now keeps the matrix in a register. The scripts and packages build with GCC, so only a hall that was built by hand with Clang can have such parity.
