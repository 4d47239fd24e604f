#include "textflag.h"

TEXT ·getDescriptor(SB), NOSPLIT, $0-8
	MOVD g, R0
	MOVD R0, ret+0(FP)
	RET

TEXT ·loadWord(SB), NOSPLIT, $0-16
	MOVD offset+0(FP), R1
	ADD  g, R1, R0
	MOVD (R0), R0
	MOVD R0, ret+8(FP)
	RET
