var lx=r=>r/2**32|0,fx=r=>r>>>0;function kh(r,e,t,n){let s=lx(t),o=fx(t);r.setUint32(e,n?o:s,n),r.setUint32(e+4,n?s:o,n)}function Gi(r){return r instanceof Uint8Array||ArrayBuffer.isView(r)&&r.constructor.name==="Uint8Array"&&"BYTES_PER_ELEMENT"in r&&r.BYTES_PER_ELEMENT===1}var Vi=r=>r?`"${r}" `:"";function Kr(r,e=""){if(typeof r!="number")throw new TypeError(Vi(e)+"expected number, got "+typeof r);if(!Number.isSafeInteger(r)||r<0)throw new RangeError(Vi(e)+"expected integer >= 0, got "+r);return r}function Eh(r,e=""){if(typeof r!="boolean")throw new TypeError(Vi(e)+"expected boolean, got type="+typeof r);return r}function nr(r,e,t=""){if(Gi(r)&&(e===void 0||r.length===e))return r;e!==void 0&&Kr(
e,"length");let n=Gi(r),s=e!==void 0?` of length ${e}`:"",o=n?`length=${r.length}`:`type=${typeof r}`,i=Vi(t)+"expected Uint8Array"+s+", got "+o;throw n?new RangeError(i):new TypeError(i)}function Rf(r,e=!0){if(e!==!0&&e!==!1)throw new TypeError('"checkFinished" expected boolean, got type='+typeof e);if(r.destroyed)throw new Error("hash was destroyed");if(e&&r.finished)throw new Error(
"digest() was already called")}function Ah(r,e){nr(r,void 0,"output");let t=e.outputLen;if(!(r.length>=t))throw new RangeError('"output" expected length >= '+t)}function zi(...r){for(let e=0;e<r.length;e++)r[e].fill(0)}function Tf(r){return new DataView(r.buffer,r.byteOffset,r.byteLength)}var Oh=typeof Uint8Array.from([]).toHex=="function"&&typeof Uint8Array.fromHex=="function",ux=Array.from({length:256},(r,e)=>e.toString(16).padStart(2,"0"));function et(r){if(nr(r),Oh)return r.toHex();
let e=[],t="";for(let n of r)e.push(ux[n]),e.length===4096&&(t+=e.join(""),e.length=0);return t+e.join("")}function Sh(r){return r>=48&&r<=57?r-48:r>=65&&r<=70?r-55:r>=97&&r<=102?r-87:void 0}function We(r){
if(typeof r!="string")throw new TypeError("hex string expected, got "+typeof r);if(Oh)try{return Uint8Array.fromHex(r)}catch(s){throw s instanceof SyntaxError?new RangeError(s.message):s}let e=r.length,
t=e/2;if(e%2)throw new RangeError("hex string expected, got unpadded hex of length "+e);let n=new Uint8Array(t);for(let s=0,o=0;s<t;s++,o+=2){let i=Sh(r.charCodeAt(o)),a=Sh(r.charCodeAt(o+1));if(i===void 0||
a===void 0){let c=r[o]+r[o+1];throw new RangeError('hex string expected, got non-hex character "'+c+'" at index '+o)}n[s]=i*16+a}return n}function $t(...r){let e=0;for(let n=0;n<r.length;n++){let s=r[n];nr(s),e+=s.length}let t=new Uint8Array(e);for(let n=0,s=0;n<r.length;n++){let o=r[n];t.set(o,s),s+=o.length}return t}function Lf(r,e,t,n=!1){let s=Uint8Array.prototype,o=Object.getPrototypeOf,i=ArrayBuffer.isView,a=Object.prototype.hasOwnProperty,c=Object.getOwnPropertyDescriptor(o(s),Symbol.toStringTag).get;return Object.
freeze(Object.assign((f,u)=>n&&u!==void 0||!i(f)||o(f)!==s||c.call(f)!=="Uint8Array"||a.call(f,"length")||a.call(f,"buffer")||a.call(f,"byteOffset")||a.call(f,"byteLength")||f.length>e?r(f,u):t(f,f.length),
r))}function dx(r,e,t){let n=e(void 0);return r.outputLen=n.outputLen,r.blockLen=n.blockLen,r.canXOF=n.canXOF,r.create=s=>e(s),t&&Object.assign(r,t),Object.freeze(r)}function If(r,e){return dx((n,s)=>{
let o=r(s);try{return o.update(n).digest()}catch(i){throw o.destroy(),i}},r,e)}function _s(r=32){Kr(r,"bytesLength");let e=typeof globalThis=="object"?globalThis.crypto:null;if(typeof e?.getRandomValues!="function")throw new Error("crypto.getRandomValues must be defined");if(r>65536)
throw new RangeError(`"bytesLength" expected <= 65536, got ${r}`);return e.getRandomValues(new Uint8Array(r))}var Cf=r=>({oid:Uint8Array.from([6,9,96,134,72,1,101,3,4,2,r])});var ko=class{blockLen;outputLen;canXOF=!1;padOffset;isLE;buffer;view;finished=!1;length=0;pos=0;destroyed=!1;constructor(e,t,n,s){Kr(e,"blockLen"),Kr(t,"outputLen"),Kr(n,"padOffset"),Eh(s,"isLE"),this.
blockLen=e,this.outputLen=t,this.padOffset=n,this.isLE=s,this.buffer=new Uint8Array(e),this.view=Tf(this.buffer)}update(e){Rf(this),nr(e);let{view:t,buffer:n,blockLen:s}=this,o=e.length,i=!1;for(let a=0;a<
o;){let c=Math.min(s-this.pos,o-a);if(c===s){if(o-a<2*s&&e.byteLength-a>=s){n.set(o===s?e:e.subarray(a,a+s)),this.process(t,0),n.fill(0),a+=s,i=!0;continue}let l=Tf(e);for(;s<=o-a;a+=s)this.process(l,
a);i=!0;continue}n.set(a===0&&c===o?e:e.subarray(a,a+c),this.pos),this.pos+=c,a+=c,this.pos===s&&(this.process(t,0),this.pos=0,i=!0)}return this.length+=e.length,i&&this.roundClean(),this}digestInto(e){
Rf(this),Ah(e,this),this.finished=!0;let{buffer:t,view:n,blockLen:s,isLE:o}=this,{pos:i}=this;t[i++]=128,t.fill(0,i),this.padOffset>s-i&&(this.process(n,0),t.fill(0)),kh(n,s-8,this.length*8,o),this.process(
n,0),this.roundClean();let a=this.outputLen,c=a/4,l=this.get();if(a%4||c>l.length)throw new Error("invalid outputLen");for(let f=0,u=0;f<c;f++,u+=4){let d=l[f];o?(e[u]=d,e[u+1]=d>>>8,e[u+2]=d>>>16,e[u+
3]=d>>>24):(e[u]=d>>>24,e[u+1]=d>>>16,e[u+2]=d>>>8,e[u+3]=d)}}digest(){let{buffer:e,outputLen:t}=this;this.digestInto(e);let n=e.slice(0,t);return this.destroy(),n}_cloneIntoMeta(e){let{buffer:t,length:n,
finished:s,destroyed:o,pos:i}=this;return e.destroyed=o,e.finished=s,e.length=n,e.pos=i,i&&e.buffer.set(t),e}clone(){return this._cloneInto()}};function _f(r,e,t){let n=0;for(let s=2,o=0;o<r.length;s++){
let i=2;for(;s%i;)i++;if(i===s){let a=e(s)%1*4294967296|0;r[o++]=a,n=(n<<5)-n+a|0}}if(n!==t)throw new Error("invalid SHA2 constants");return r}var Bf=_f(new Uint32Array(8),Math.sqrt,-1516613119);var Nf=Uint32Array.from([1779033703,4089235720,3144134277,2227873595,1013904242,4271175723,2773480762,1595750129,1359893119,2917565137,2600822924,725511199,528734635,4215389547,1541459225,327033209]);var Mh=_f(new Int32Array(64),Math.cbrt,-366505483),Xi=new Int32Array(new ArrayBuffer(64)),Hf=!1;function Lh(r,e,t){r[e]=t>>>24,r[e+1]=t>>>16,r[e+2]=t>>>8,r[e+3]=t}var hx=new Int32Array(8);function Ih(r,e){
let t=r[0],n=r[1],s=r[2],o=r[3],i=r[4],a=r[5],c=r[6],l=r[7],f=0,u=0;for(let d=0;d<64;d+=2){let h=d&15,p=e[h];if(d>=16){let y=e[h+1&15],w=e[h+14&15];p=(p+((y>>>7|y<<25)^(y>>>18|y<<14)^y>>>3)|0)+(e[h+9&
15]+((w>>>17|w<<15)^(w>>>19|w<<13)^w>>>10)|0)|0,e[h]=p}f=((l+Mh[d]|0)+p|0)+(c^i&(a^c))|0,f=f+((i>>>6|i<<26)^(i>>>11|i<<21)^(i>>>25|i<<7))|0,u=((t>>>2|t<<30)^(t>>>13|t<<19)^(t>>>22|t<<10))+(t&n^s&(t^n))|
0,l=c,c=a,a=i,i=o+f|0,o=s,s=n,n=t,t=f+u|0;let m=d+1&15,g=e[m];if(d>=16){let y=e[m+1&15],w=e[m+14&15];g=(g+((y>>>7|y<<25)^(y>>>18|y<<14)^y>>>3)|0)+(e[m+9&15]+((w>>>17|w<<15)^(w>>>19|w<<13)^w>>>10)|0)|0,
e[m]=g}f=((l+Mh[d+1]|0)+g|0)+(c^i&(a^c))|0,f=f+((i>>>6|i<<26)^(i>>>11|i<<21)^(i>>>25|i<<7))|0,u=((t>>>2|t<<30)^(t>>>13|t<<19)^(t>>>22|t<<10))+(t&n^s&(t^n))|0,l=c,c=a,a=i,i=o+f|0,o=s,s=n,n=t,t=f+u|0}r[0]=
t+r[0]|0,r[1]=n+r[1]|0,r[2]=s+r[2]|0,r[3]=o+r[3]|0,r[4]=i+r[4]|0,r[5]=a+r[5]|0,r[6]=c+r[6]|0,r[7]=l+r[7]|0}function px(r,e,t,n,s,o){o.set(t);for(let a=0;;a+=64){let c=Math.min(64,Math.max(0,e-a)),l=0;
for(;l+4<=c;l+=4){let h=a+l;s[l>>>2]=r[h]<<24|r[h+1]<<16|r[h+2]<<8|r[h+3]}for(let h=l>>>2;h<16;h++)s[h]=0;let f=0,u=24;for(;l<c;l++,u-=8)f|=r[a+l]<<u;e>=a&&c<64&&(s[l>>>2]=f|128<<u);let d=e-a<56;if(d&&
(s[15]=e*8),Ih(o,s),d)break}let i=new Uint8Array(n);for(let a=0;a<n;a+=4)Lh(i,a,o[a>>>2]);return i}function mx(r,e,t,n){let s=!Hf,o=s?Xi:new Int32Array(16),i=s?hx:new Int32Array(8);s&&(Hf=!0);try{return px(
r,e,t,n,o,i)}finally{for(let a=0;a<16;a++)o[a]=0;for(let a=0;a<8;a++)i[a]=0;s&&(Hf=!1)}}function gx(r,e){let t=r.outputLen;return Lf(r,119,(n,s)=>mx(n,s,e,t))}var Uf=class extends ko{S;constructor(e,t){
super(64,e,8,!1);let n=new Int32Array(8);n.set(t),this.S=n}get(){return this.S}_cloneInto(e){return(e||=new this.constructor).S.set(this.S),this._cloneIntoMeta(e)}process(e,t){for(let n=0;n<16;n++,t+=
4)Xi[n]=e.getInt32(t,!1);Ih(this.S,Xi)}roundClean(){for(let e=0;e<16;e++)Xi[e]=0}destroy(){this.destroyed=!0,this.buffer.fill(0);for(let e=0;e<8;e++)this.S[e]=0}},Df=class extends Uf{constructor(){super(
32,Bf)}};var Rh=(()=>{let r=new Uint32Array(160),e=BigInt,t=e(2),n=e(3),s=e(2**32);for(let o=2,i=0;i<160;o++){let a=2;for(;o%a;)a++;if(a<o)continue;let c=e(o)<<e(192),l=e(Math.ceil(Math.cbrt(o)*2**40))<<e(24),
f;do f=l,l=(t*f+c/(f*f))/n;while(l<f);r[i++]=Number(f/s),r[i++]=Number(f%s)}return r})(),Yi=new Uint32Array(16),Ji=new Uint32Array(16),wx=new Int32Array(16),Pf=!1;function Ch(r,e,t){let n=r[0]|0,s=r[1]|
0,o=r[2]|0,i=r[3]|0,a=r[4]|0,c=r[5]|0,l=r[6]|0,f=r[7]|0,u=r[8]|0,d=r[9]|0,h=r[10]|0,p=r[11]|0,m=r[12]|0,g=r[13]|0,y=r[14]|0,w=r[15]|0;for(let k=0;k<80;k++){let M=k&15;if(k>=16){let A=e[M+1&15],P=t[M+1&
15],K=e[M+14&15],Z=t[M+14&15],oe=A>>>1^P<<31^A>>>8^P<<24^A>>>7,ae=A<<31^P>>>1^A<<24^P>>>8^A<<25^P>>>7,ne=K>>>19^Z<<13^K<<3^Z>>>29^K>>>6,ve=K<<13^Z>>>19^K>>>29^Z<<3^K<<26^Z>>>6,He=t[M+9&15]+t[M]+(ae>>>
0)+(ve>>>0);e[M]=e[M+9&15]+e[M]+oe+ne+(He/2**32|0),t[M]=He}let T=u>>>14^d<<18^u>>>18^d<<14^u<<23^d>>>9,I=u<<18^d>>>14^u<<14^d>>>18^u>>>9^d<<23,L=(w>>>0)+Rh[2*k+1]+t[M]+((g^d&(p^g))>>>0)+(I>>>0),q=y+Rh[2*
k]+e[M]+(m^u&(h^m))+T,D=n>>>28^s<<4^n<<30^s>>>2^n<<25^s>>>7,F=n<<4^s>>>28^n>>>2^s<<30^n>>>7^s<<25,Q=n&o^a&(n^o),j=s&i^c&(s^i);y=m,w=g,m=h,g=p,h=u,p=d;let G=(f>>>0)+L;u=l+q+(G/2**32|0)|0,d=G|0,l=a,f=c,
a=o,c=i,o=n,i=s;let V=L+(F>>>0)+(j>>>0);n=q+D+Q+(V/2**32|0)|0,s=V|0}let v=(r[1]>>>0)+(s>>>0);r[0]+=n+(v/2**32|0),r[1]=v,v=(r[3]>>>0)+(i>>>0),r[2]+=o+(v/2**32|0),r[3]=v,v=(r[5]>>>0)+(c>>>0),r[4]+=a+(v/
2**32|0),r[5]=v,v=(r[7]>>>0)+(f>>>0),r[6]+=l+(v/2**32|0),r[7]=v,v=(r[9]>>>0)+(d>>>0),r[8]+=u+(v/2**32|0),r[9]=v,v=(r[11]>>>0)+(p>>>0),r[10]+=h+(v/2**32|0),r[11]=v,v=(r[13]>>>0)+(g>>>0),r[12]+=m+(v/2**
32|0),r[13]=v,v=(r[15]>>>0)+(w>>>0),r[14]+=y+(v/2**32|0),r[15]=v}function Th(r,e,t){if(t+4<=e)return r[t]<<24|r[t+1]<<16|r[t+2]<<8|r[t+3];let n=0;for(let s=0;s<4&&t+s<=e;s++)n|=(t+s<e?r[t+s]:128)<<24-
8*s;return n}function yx(r,e,t,n,s,o,i){s.set(t);let a=e<112?128:256;for(let l=0;l<a;l+=128){for(let f=0;f<16;f++)o[f]=Th(r,e,l+f*8),i[f]=Th(r,e,l+f*8+4);l+128===a&&(i[15]=e*8),Ch(s,o,i)}let c=new Uint8Array(
n);for(let l=0;l<n;l+=4)Lh(c,l,s[l>>>2]);return c}function xx(r,e,t,n){let s=!Pf,o=s?wx:new Int32Array(16),i=s?Yi:new Uint32Array(16),a=s?Ji:new Uint32Array(16);s&&(Pf=!0);try{return yx(r,e,t,n,o,i,a)}finally{
zi(o,i,a),s&&(Pf=!1)}}function bx(r,e){let t=r.outputLen;return Lf(r,239,(n,s)=>xx(n,s,e,t))}var Ff=class extends ko{S;constructor(e,t){super(128,e,16,!1),this.S=new Int32Array(t)}get(){return this.S}_cloneInto(e){
return(e||=new this.constructor).S.set(this.S),this._cloneIntoMeta(e)}process(e,t){for(let n=0;n<16;n++,t+=8)Yi[n]=e.getUint32(t),Ji[n]=e.getUint32(t+4);Ch(this.S,Yi,Ji)}roundClean(){zi(Yi,Ji)}destroy(){
this.destroyed=!0,zi(this.buffer,this.S)}},qf=class extends Ff{constructor(){super(64,Nf)}};var Zi=gx(If(()=>new Df,Cf(1)),Bf);var jf=bx(If(()=>new qf,Cf(3)),Nf);var Le=class extends Error{failure;name="Lie";constructor(e){super(`a server's answer failed the check "${e}"`),this.failure=e}};function x(r,e){if(!r)throw new Le(e)}var Kf=Array.from("0123456789abcdef",r=>r.charCodeAt(0)),_h=Int8Array.from({length:128},(r,e)=>Kf.indexOf(e)),vx=54e4,sr=class{bytes;offset=0;items=0;constructor(e){this.bytes=e}count(e){let t=this.length(
e);return this.items+=t,x(this.items<=vx+this.bytes.length/32,"Malformed"),t}get left(){return this.bytes.length-this.offset}skip(e){return x(e<=this.left,"Malformed"),this.offset+=e,this.offset-e}take(e){
return this.bytes.subarray(this.skip(e),this.offset)}hex(e){let t=[];for(let n=this.skip(e);n<this.offset;n++){let s=this.bytes[n];t.push(Kf[s>>4],Kf[s&15])}return String.fromCharCode(...t)}number(e){
let t=0;for(let n=this.skip(e),s=this.offset-1;s>=n;s--)t=t*256+this.bytes[s];return t}length(e=2**31-1){let t=0;for(let n=0;n<5;n++){let s=this.number(1);if(t+=(s&127)*128**n,s<128)return x((s>0||n===
0)&&t<=e&&t<=this.left,"Malformed"),t}throw new Le("Malformed")}},So=class{buffer=new Uint8Array(64);size=0;grow(e){if(this.size+e>this.buffer.length){let t=new Uint8Array(2*(this.size+e));t.set(this.
buffer),this.buffer=t}return this.size+=e,this.size-e}put(e){let t=this.grow(e.length);this.buffer.set(e,t)}hex(e){let t=this.grow(e.length/2),{buffer:n}=this;for(let s=t,o=0;o<e.length;s++,o+=2){let i=(_h[e.
charCodeAt(o)]??-1)<<4|(_h[e.charCodeAt(o+1)]??-1);if(i<0)throw new RangeError("expected lower-case hexadecimal digits");n[s]=i}}text(e){let t=/^[ -~]{0,64}$/.test(e)?null:kr(e);if(this.length((t??e).
length),t)this.put(t);else for(let n=0;n<e.length;n++)this.number(1,e.charCodeAt(n))}number(e,t){if(!Number.isInteger(t)||t<0||t>=256**e)throw new RangeError(`${t} does not fit in ${e} bytes`);for(let n=this.
grow(e),s=t;n<this.size;n++,s>>>=8)this.buffer[n]=s}length(e){let t=e;for(;t>=128;t>>>=7)this.number(1,t&127|128);this.number(1,t)}clear(){this.size=0}finish(){return this.buffer.subarray(0,this.size)}};
function se(r,e){let t=new So;return r.write(t,e),t.finish()}function Ie(r,e){let t=new sr(e),n=r.read(t);return x(t.left===0,"Malformed"),n}function Bh(r,e){let t=new sr(e),n=r.read(t),s=new Map;for(let o=-1;t.left>0;){let i=t.number(1);x(i>o,"Malformed"),s.set(i,t.take(t.length())),o=i}return{value:n,additions:s}}function Nh(r){return{read:e=>e.
number(r),write:(e,t)=>e.number(r,t)}}var ht=Nh(1),C=Nh(4),_={read:r=>BigInt(r.number(4))+(BigInt(r.number(4))<<32n),write(r,e){r.number(4,Number(e&0xffffffffn)),r.number(4,Number(e>>32n))}};function xt(...r){
return{read(e){let t=r[e.number(1)];return x(t!==void 0,"Malformed"),t},write(e,t){let n=r.indexOf(t);if(n<0)throw new RangeError(`${String(t)} is not one of ${r.join(", ")}`);e.number(1,n)}}}var De=xt(
!1,!0),tt={read:r=>new Uint8Array(r.take(r.length())),write(r,e){r.length(e.length),r.put(e)}},kx=new TextDecoder("utf-8",{fatal:!0,ignoreBOM:!0}),Sx=new TextEncoder;function kr(r){return Sx.encode(r)}
var xe={read(r){try{return kx.decode(r.take(r.length()))}catch{throw new Le("Malformed")}},write:(r,e)=>r.text(e)};function dn(r){return{read:e=>e.hex(r),write(e,t){if(t.length!==2*r)throw new RangeError(
`expected ${2*r} hexadecimal digits`);e.hex(t)}}}function H(r){return{read:e=>De.read(e)?r.read(e):null,write(e,t){De.write(e,t!==null),t!==null&&r.write(e,t)}}}function R(r,e){return{read(t){let n=[];
for(let s=t.count(e);s>0;s--)n.push(r.read(t));return n},write(t,n){t.length(n.length);for(let s of n)r.write(t,s)}}}function fe(r,e){return{read:t=>[r.read(t),e.read(t)],write(t,n){r.write(t,n[0]),e.
write(t,n[1])}}}function Hh(r,e){let t=R(fe(xe,r),e),n=([s])=>et(se(xe,s));return{read(s){let o=t.read(s),i=o.map(n);return x(i.every((a,c)=>(i[c-1]??"")<a),"Malformed"),new Map(o)},write:(s,o)=>t.write(
s,[...o].sort((i,a)=>n(i)<n(a)?-1:1))}}function O(r){let e=Object.entries(r).map(([t,n])=>({name:t,field:n}));return{read(t){let n={};for(let{name:s,field:o}of e)n[s]=o.read(t);return n},write(t,n){for(let{
name:s,field:o}of e)o.write(t,n[s])}}}function Qi(r,e){return{read:t=>Object.assign(r.read(t),e.read(t)),write(t,n){r.write(t,n),e.write(t,n)}}}function $r(r,e){let[t,n]=[xt(0,1,2),H(r)];return{read(s){
let o=t.read(s);return o===2?[n.read(s),e.read(s)]:[o===1?r.read(s):null,void 0]},write(s,[o,i]){i!==void 0&&t.write(s,2),n.write(s,o),i!==void 0&&e.write(s,i)}}}function hn(r,e,t){return{read:n=>e(r.
read(n)),write:(n,s)=>r.write(n,t(s))}}var Eo={value:xt()};function ue(r){let e=Object.entries(r).map(([n,s])=>({kind:n,body:O(s)})),t=xt(...e);return{read(n){let{kind:s,body:o}=t.read(n);return{kind:s,
...o.read(n)}},write(n,s){let o=e.find(({kind:i})=>i===s.kind);if(!o)throw new RangeError(`unknown kind ${String(s.kind)}`);t.write(n,o),o.body.write(n,s)}}}var[Ex,Ax]=[16,1024],Ox=O({tag:ht,value:tt}),Ph=R(Ox,Ex),Uh={read(r){let e=Ph.read(r),t=e.every(({tag:n,value:s},o)=>s.length>0&&n>(e[o-1]?.tag??-1));return x(t&&e.reduce((n,{value:s})=>n+s.length,0)<=
Ax,"Malformed"),e},write:Ph.write};var Bs=4,Sr=1,Dh=2,ot=3,Mx=4,pn=1,Ao=6,S=dn(32),B=dn(32),Pe=dn(64),rt=dn(16),be="00".repeat(32);function ie(r){return O({value:r,signature:Pe})}var $f=xt("Member","Moderator","Owner"),Oo=xt("SinceJoin",
"Full"),ta=O({name:xe,home:H(B)}),Wf=ue({Salt:{value:rt},Hash:{value:S}}),ea=O({position:_,cover:Wf}),Gf=dn(16),Rx=ue({Homeless:{},Home:{home:B},Demoted:{home:H(B),demoted:_},Named:{home:H(B),demoted:H(
_),naming:ea},Keyed:{home:H(B),demoted:H(_),naming:H(ea),recovery:Gf,number:C}}),Er=hn(O({role:$f,joined:_,joined_at:C,floor:_,name:xe,end:Rx}),({role:r,joined:e,joined_at:t,floor:n,name:s,end:o})=>{let i={
name:s,home:"home"in o?o.home:null},[a,c]=["demoted"in o?o.demoted:null,"naming"in o?o.naming:null],l=o.kind==="Keyed"?{recovery:o.recovery,number:o.number}:{recovery:null,number:0};return{role:r,joined:e,
joined_at:t,floor:n,profile:i,demoted:a,naming:c,keys:l}},({role:r,joined:e,joined_at:t,floor:n,profile:{name:s,home:o},demoted:i,naming:a,keys:{recovery:c,number:l}})=>{let f=u=>({role:r,joined:e,joined_at:t,
floor:n,name:s,end:u});return f(c?{kind:"Keyed",home:o,demoted:i,naming:a,recovery:c,number:l}:a?{kind:"Named",home:o,demoted:i,naming:a}:i!==null?{kind:"Demoted",home:o,demoted:i}:o===null?{kind:"Hom\
eless"}:{kind:"Home",home:o})}),Fh=O({expires:C,uses:H(C)}),Tx=O({maker:B,position:_,use:ue({Link:{},Offer:{},Gated:{gate:O({is_paused:De,per_minute:H(C)})}})}),ra=hn(O({expires:C,end:$r(C,Tx)}),({expires:r,
end:[e,t]})=>({expires:r,uses:e,origin:t?{maker:t.maker,position:t.position,is_offer:t.use.kind==="Offer"}:null,gate:t?.use.kind==="Gated"?t.use.gate:{is_paused:!1,per_minute:null}}),({expires:r,uses:e,
origin:t,gate:n})=>{let s={kind:t?.is_offer?"Offer":"Link"},o=n.is_paused||n.per_minute!==null?{kind:"Gated",gate:n}:s;return{expires:r,end:[e,t?{...t,use:o}:void 0]}}),Vf=O({user:B,time:C}),Lx=O({read_only:De,
slow_s:C,no_circles:De,guarded:De,heir:H(B),closed:De}),zf={read_only:!1,slow_s:0,no_circles:!1,guarded:!1,heir:null,closed:!1},Ix=O({extensions:Uh}),Cx=O({losses:R(_,1024),name:$r(ea,Ix),topic:H(ea),
rules:Lx}),na=hn(O({name:xe,topic:xe,full_since:H(_),retention_s:H(C),keys_open:De,keys:Hh(tt,128),end:$r(_,$r(Vf,Cx))}),({end:[r,e],...t})=>{let n=e?.[1],s=n?.name[1];return{...t,seal:r,format:s?Mx:n?
ot:e?Dh:Sr,closed:e?.[0]??null,losses:n?.losses??[],namings:[n?.name[0]??null,n?.topic??null],rules:n?.rules??zf,extensions:s?.extensions??[]}},({seal:r,format:e,closed:t,losses:n,namings:[s,o],rules:i,
extensions:a,...c})=>{let l=e>ot?{extensions:a}:void 0,f=e>Dh?{losses:n,name:[s,l],topic:o,rules:i}:void 0;return{...c,end:[r,e>Sr?[t,f]:void 0]}}),Kn=O({settings:S,roster:S,members:_,bans:S,invites:S}),
Mo=ue({Settings:{value:S},Roster:{root:S,members:_},Bans:{value:S},Invites:{value:S}});function Ro(r){return ue({Empty:{},Leaf:{key:B,value:r},Branch:{},Pruned:{value:S}})}var Ns=O({version:ht,owner:B,server:B,salt:rt}),Hs=O({version:ht,group:S,previous:S,tenure:C,server:B}),sa=O({order:ie(Hs),key:B}),Ps=O({version:ht,group:S,previous:S,owner:B}),_x=O({shared:C,records:tt,
owner:B,owner_key:B,has_standing_order:De}),Bx=O({shared:C,records:tt}),Nx=O({left:R(S),carried:R(Bx),owner:B,owner_keys:R(B),keeps_standing_order:De}),To=hn(O({version:ht,group:S,after:S,server:B,rest:$r(
_x,Nx)}),({rest:[r,e],...t})=>({...t,overrules:r,settles:e??null}),({overrules:r,settles:e,...t})=>({...t,rest:[r,e??void 0]})),Xf=O({version:ht,group:S,previous:S,tenure:C,server:B,key:B,number:C,copied:C,
order:H(ie(To)),entrustment:H(Pe)}),Hx=ue({StandingOrder:{value:De},Standby:{value:H(B)},OwnerKey:{value:B}}),mn=O({version:ht,group:S,previous:S,change:Hx}),pt=ue({Genesis:{charter:ie(Ns),key:B,signature:Pe},
Handoff:{succession:ie(sa),release:Pe},Owner:{change:ie(Ps),witness:Pe},Loss:{value:Xf,signature:Pe},Amendment:{amendment:ie(mn),consent:H(Pe),witness:Pe}}),Ge=O({server:B,addresses:R(xe,8)}),oa=O({hint:Ge,
serial:_,name:xe,web:H(xe)}),qh=ue({Card:{value:ie(oa)},Hint:{value:Ge}}),Bt=O({skipped:C,records:R(pt),card:H(ie(oa))});var Wt=O({recovery:B,appointment:Pe,number:C,key:B,signature:Pe}),jh=ue({First:{},Appointing:{value:Gf},Certified:{value:Wt}}),Yf=ue({First:{value:S},Group:{id:S,hints:R(Ge)},Handle:{value:xe},Home:{value:Ge}}),
ia=O({number:H(C),bytes:tt}),Jf=O({version:_,bytes:tt}),Kh=ue({Unlisted:{},Restored:{value:C},Unknown:{}}),aa=hn(O({user:B,certificate:Wt,notes:R(ia),groups:R(S),end:$r(Jf,fe(H(Kh),H(Pe)))}),({end:[r,
e],...t})=>({...t,markers:r,gap:e?e[0]:{kind:"Unlisted"},residence:e?.[1]??null}),({markers:r,gap:e,residence:t,...n})=>({...n,end:[r,e?.kind!=="Unlisted"||t?[e,t]:void 0]})),ca=O({home:B,vault:aa}),la=O(
{home:B,over:S,vault:aa}),$h=O({notes:R(ia),gap:H(Kh)}),Wh=O({user:B,home:B}),fa=O({home:B,recovery:B}),ua=O({user:B,home:B,handle:xe,place:_});var Px=ue({ReadOnly:{value:De},SlowS:{value:C},NoCircles:{value:De},Guarded:{value:De},Heir:{value:H(B)},Closed:{value:De}}),Ux=ue({Name:{value:xe},Topic:{value:xe},History:{value:Oo},RetentionS:{value:H(
C)},KeysOpen:{value:De},Key:{name:xe,value:H(tt)},Rule:{value:Px}}),gr=ue({Message:{content_type:xe,body:tt},Create:{name:xe,history:Oo,profile:ta},Join:{invite:B,proof:Pe,profile:ta},Add:{user:B},Leave:{},
Kick:{user:B},Ban:{user:B},Unban:{user:B},SetRole:{user:B,role:$f},SetProfile:{value:ta},Set:{value:Ux},Invite:{key:B,terms:Fh},Revoke:{key:B},Retract:{position:_,salt_hash:S},Purge:{ranges:R(O({start:_,
end:_}))},PassOwnership:{user:B,record:H(ie(Ps))},Removal:{user:B},Expire:{before:_,retention_s:C},Seal:{position:_,previous:S,server:B},HandoffAborted:{server:B},Upgrade:{},Offer:{user:B},Accept:{},Decline:{},
Close:{value:Vf},Home:{home:B,contacts:R(qh,4)},SetName:{value:xe},SetHome:{value:H(B)},Loss:{tenure:C,first_lost:_,owner:H(O({user:B,is_admitted:De}))},Certify:{user:B,certificate:Wt},PauseInvite:{key:B,
is_paused:De},RateInvite:{key:B,per_minute:H(C)},Standby:{value:H(Ge)},Missing:{ranges:R(O({start:_,end:_}))},CertifyAtHome:{user:B,certificate:Wt}}),Gh=O({turn:H(C),covers:R(H(Wf),2),signer:jh}),Lo={
turn:null,covers:[],signer:{kind:"First"}},Vh=O({version:ht,author:B,salt:rt,deadline:C,content:gr}),Zf={read(r){let e=Vh.read(r);return Object.assign(e,{annex:e.version<ot?Lo:Gh.read(r)})},write(r,e){
Vh.write(r,e),e.version>=ot&&Gh.write(r,e.annex)}},$n=Qi(Zf,O({signature:Pe})),St=O({stream:S,entry:$n}),Dx=xt("Message","Purge","State","Seal"),zh=ue({Full:{time:C,entry:$n,changes:R(Mo)},Withheld:{time:C,
author:S,entry:S,purge:_},Stripped:{time:C,entry:$n,changes:R(Mo),purge:_}}),Wr=O({stream:S,position:_,previous:S,tree:S,tenure:C,time:C,class:Dx,messages:_,state:S,author:S,entry:S}),gn=O({stream:S,position:_,
id:S}),Xh=O({position:_,previous:S,peaks:R(S),roots:Kn,messages:_,tenure:C,time:C});var pa=xt("NoAccess","InviteInvalid","Banned","AlreadyMember","NotAllowed","NoSuchTarget","TooLarge","Misplaced","OwnerMustStay","DeadlinePassed","DeadlineTooFar","BadSignature","WrongHome","StaleChai\
n","HandoffUnderWay","NotMember","Unsettled","WrongTurn","WrongKey","ReadOnly","SlowMode","NoCircles","Guarded","InvitePaused","InviteBusy","GroupClosed","NeedsPhrase"),Fx={read(r){let e=pa.read(r);return e===
"WrongTurn"||e==="WrongKey"||e==="SlowMode"||e==="InviteBusy"?{kind:e,value:C.read(r)}:e},write(r,e){pa.write(r,Ar(e)),typeof e!="string"&&C.write(r,e.value)}};function Ar(r){return typeof r=="string"?
r:r.kind}function ma(r){return eu(r,"WrongTurn")}function eu(r,e){let t=r?.kind==="Refused"&&r.value;return typeof t=="object"&&t.kind===e?t.value:null}var qx=O({circle:S,name:xe,maker:B,expires:C}),jx=ue(
{SourceUnconfirmed:{},TargetUnconfirmed:{},TargetAhead:{value:C},TargetBehind:{value:C}}),Kx=ue({Declined:{},Stalled:{},CopyFailed:{},Incompatible:{value:ht},NoRoom:{},Clocks:{value:jx}}),tu=ue({Committed:{
value:Wr},Joined:{},Refused:{value:Fx},Handoff:{value:Kx},Pages:{value:S},Offers:{value:R(qx,256)},Homes:{homes:R(Ge,3),last:S},Attempt:{value:_},Seal:{value:H($n)},Among:{index:C,siblings:R(S,11)},Returns:{
value:R(fe(S,_),2048)},Own:{value:R(fe(_,S),1024)},Current:{}}),or=O({group:S,tenure:C,time:C,request:H(S),heads:R(gn,2048),verdicts:R(tu,258)}),Qf=O({opening:Xh,slots:tt,closing:R(S)}),ru=O({positions:O(
{start:_,end:_}),subtrees:R(S,106),last:ue({Id:{value:S},Header:{value:Wr}}),changes:R(Mo,4)}),$x=O({span:Qf,skips:tt,purges:R(Qf)}),Wn=2048,ha=524288,Wx=O({head:H(O({header:Wr,peaks:R(S),roots:Kn})),
settings:na,membership:R(Ro(Er),ha),seal:H(Qf),known:H(O({header:Wr,peaks:R(S),closing:R(S)})),page:H($x),warrants:R($n)}),Gx=ue({Roster:{value:R(Ro(Er),ha)},Bans:{value:R(Ro(_),ha)},Invites:{value:R(
Ro(ra),ha)}}),Vx=ue({Slots:{value:tt},Skip:{value:ru}}),zx=O({what:xt("Group","DeletedGroup","User","Key"),reason:xe}),nu=ue({Bytes:{retry_after_s:C},Length:{bytes_max:C},Circles:{most:C},Registrations:{
retry_after_s:C}}),Xx=ue({Busy:{retry_after_ms:C},Unavailable:{},UnknownGroup:{},NotRegistered:{},HandleTaken:{},NotAllowed:{},BadRequest:{value:xe},Stopped:{},Full:{},Blocked:{value:zx},OverQuota:{value:nu},
BadToken:{},Overtaken:{place:_},OlderCopy:{},HistoryLost:{}}),ga=O({server:B,nonce:rt}),Yx=ue({Waiting:{},Idle:{},UpstreamDown:{},Check:{value:ga},CutOff:{}}),wa=O({salt:rt,bytes:tt}),da=ie(or),Yh=ue(
{Chain:{value:Bt},Verdicts:{value:da},Snapshot:{statement:da,streams:R(Wx,Wn)},Listing:{statement:da,header:Wr,roots:Kn,through:S,rows:Gx},Tail:{statement:da,steps:R(Vx,16384),warrants:R($n)},Renew:{},
Done:{},Problem:{value:Xx},Status:{value:Yx},Offers:{},Attested:{value:ie(ga)},Parcel:{value:wa},Vouch:Eo,Branches:{chain:Bt,rivals:R(Bt,4)},Vault:{value:aa},Lag:{value:H(C)},Markers:{value:Jf}}),Jh=O(
{header:Wr,peaks:R(S),start:_,before:R(S),ids:R(S,4096),closing:R(S)});var ya=O({user:B,home:B,group:S,known:C,tenure:C,last:H(S),hints:R(Ge),certificate:H(Wt)}),xa=O({user:B,home:B,handle:xe,certificate:H(Wt),place:_}),Jx=ue({Named:{},Rescue:{},Newest:{value:H(Ge)},Kept:{
rival_loss:C}}),va=O({group:S,tenure:C,record:H(S),nonce:rt,entries:R(St),home:H(Ge),sealed:H(O({from:B,parcel:wa}))}),Zx=ue({From:{start:_,count:C},Before:{end:_,count:C},MessagesFrom:{start:_,end:_,
count:C},MessagesBefore:{start:_,end:_,count:C}}),su=O({stream:S,known:H(_),window:Zx}),Qx=xt("Full","Messages","Heads"),eb=xt("Roster","Bans","Invites"),tb=ue({Open:{joins:R(St),wants:R(su),tail:H(Qx),
home:H(Ge)},Read:{value:su},List:{stream:S,map:eb,from:S,rows:C},HandOff:{order:ie(Hs),target:Ge,attempt:H(_)},Heads:{},Offers:{after:S},Homes:{},Seal:{stream:S,tenure:C},Own:{stream:S,from:_},Members:{
want:su,users:R(B)},Check:{value:S}}),Us=O({group:S,tenure:C,record:H(S),user:B,via:H(B),nonce:rt,expires:C,operation:tb,certificate:H(Wt)}),rb=ue({Submit:{value:va},Ask:{ask:ie(Us),secret:rt}}),ba=O(
{server:B,group:S,chain:Bt}),nb=O({heads:R(gn),homes:R(Ge),statements:R(ie(or))}),ou=O({server:B,group:S,records:R(pt),attempt:_,terms:H(nb)}),iu=O({server:B,group:S,tenure:C,parcel:H(wa),member:H(B)}),
Zh=O({certificate:Wt,signature:Pe}),Qh=ue({Chain:{group:S,known:C,last:H(S)},Lookup:{value:ie(ya)},Submit:{value:va},Ask:{value:ie(Us)},Register:{value:ie(xa)},Found:{value:ie(Ns)},Witness:{group:S,chain:Bt,
statement:H(ie(or))},ViaHome:{lookup:ie(ya),request:rb,time_left_ms:C,chain:H(Bt)},Attest:{value:rt},Reached:{value:ie(ga)},Endorse:{value:ie(ba)},Mandate:{value:ie(ou)},Deliver:{value:ie(iu)},Tell:Eo,
Vouch:Eo,Compare:{group:S,chain:H(Bt)},Reopen:{chain:Bt,order:ie(To),cosignature:H(Zh),choice:Jx},Amend:{value:ie(mn)},Certify:{group:S,tenure:C,user:B,certificate:Wt,residence:H(Pe)},Deposit:{value:ie(
ca)},Recall:{value:ie(fa)},Unregister:{value:ie(ua)},Appoint:{amendment:ie(mn),hint:Ge},Lag:{word:ie(ba),cosignature:H(Zh),clock:C},RegisterWithToken:{registration:ie(xa),token:xe},Relist:{value:ie(la)}});var Gn=ie(or),au=O({salt:rt,signatures:R(Pe)}),wn=ue({Fork:{group:S,records:R(pt),first:Gn,second:Gn},BeyondSeal:{group:S,records:R(pt),statement:Gn,seal:St},Branches:{group:S,records:R(pt),first:pt,second:pt},
OtherPast:{group:S,records:R(pt),first:Gn,second:Gn,past:Jh},Rollback:{group:S,records:R(pt),first:Gn,second:Gn,ask:Us,precedents:au}});var ka=1,Sa=16,ep=O({witness:B,time:C,root:S}),sb=O({witness:B,time:C,record:S,path:R(S,14),signature:Pe}),tp=O({witnesses:R(B,Sa),held:H(fe(C,_))}),rp=O({vouches:R(sb,Sa),chain:H(Bt)});var Ds=globalThis.process?.getBuiltinModule?.("node:crypto");var Io=new So;function ee(r,e){return t=>(Io.clear(),Io.number(1,r),e.write(Io,t),Ds?.hash?.("sha256",Io.finish())??et(Zi(Io.finish())))}var Co=fe(S,S),b={entry:ee(1,Qi(O({group:S,stream:S}),Zf)),signedEntry:ee(
2,fe(S,Pe)),salt:ee(3,rt),author:ee(4,Co),commit:ee(5,Wr),treeNode:ee(6,Co),treeRoot:ee(7,Co),mapPath:ee(8,B),mapLeaf:r=>ee(9,fe(B,r)),mapBranch:ee(10,Co),settings:ee(11,na),state:ee(12,Kn),circle:ee(
13,S),admission:ee(14,O({group:S,stream:S,user:B})),record:ee(15,pt),charter:ee(16,Ns),founding:ee(17,fe(ie(Ns),B)),order:ee(18,Hs),succession:ee(19,sa),release:ee(20,ie(sa)),ownerChange:ee(21,Ps),card:ee(
22,oa),statement:ob,flatStatement:ee(23,or),ask:ee(24,Us),submit:ee(25,va),parcelKey:ee(31,O({use:xe,shared:S,receiver:B,salt:rt})),lookup:ee(26,ya),registration:ee(27,xa),link:ee(28,tt),witness:ee(30,
ie(Ps)),nonce:ee(32,rt),pages:ee(33,R(H(O({start:_,count:_,withheld:R(fe(_,_)),skipped:R(fe(_,_))})))),endorsement:ee(35,ba),mandate:ee(36,ou),delivery:ee(37,iu),head:ee(80,gn),heads:ee(81,O({group:S,
tenure:C,time:C,request:H(S),root:S,verdicts:R(tu)})),text:ee(82,fe(rt,xe)),heldHeads:ee(84,R(S)),precedents:ee(85,au),appointment:ee(90,fe(B,B)),certificate:ee(91,O({user:B,number:C,key:B})),recoverySeed:ee(
92,rt),signingSeed:ee(93,fe(rt,C)),sealingKey:ee(94,S),deposit:ee(95,ca),recall:ee(96,fa),relisting:ee(98,la),vaultList:ee(99,$h),residence:ee(100,Wh),unregistration:ee(97,ua),vouch:ee(50,ep),vouchLeaf:ee(
51,S),vouchNode:ee(52,Co),lossOrder:ee(60,To),loss:ee(61,Xf),amendment:ee(62,mn),consent:ee(63,ie(mn)),entrustment:ee(65,Hs),amendmentWitness:ee(64,fe(ie(mn),H(Pe)))};function cu(r){let e=[r.map(b.head)];
for(let t=e[0]??[];t.length>1;e.push(t))t=t.flatMap((n,s,o)=>s%2?[]:[b.treeNode([n,o[s+1]??be])]);return e}function ob(r){let{heads:e,verdicts:t}=r,[n,s]=[e[0],t.at(-1)];if(e.length>1)return b.heads({
...r,root:cu(e).at(-1)?.[0]??be});if(!n||s?.kind!=="Among")return b.flatStatement(r);let o=(i,a,c)=>b.treeNode(s.index>>>c&1?[a,i]:[i,a]);return b.heads({...r,root:s.siblings.reduce(o,b.head(n)),verdicts:t.
slice(0,-1)})}function Ea(r){return r instanceof Uint8Array||ArrayBuffer.isView(r)&&r.constructor.name==="Uint8Array"&&"BYTES_PER_ELEMENT"in r&&r.BYTES_PER_ELEMENT===1}var Aa=r=>r?`"${r}" `:"";function lu(r,e=""){if(typeof r!=
"boolean")throw new TypeError(Aa(e)+"expected boolean, got type="+typeof r);return r}function Oa(r,e=""){if(typeof r!="number")throw new TypeError(Aa(e)+"expected number, got "+typeof r);if(!Number.isSafeInteger(
r)||r<0)throw new RangeError(Aa(e)+"expected integer >= 0, got "+r);return r}function bt(r,e,t=""){if(Ea(r)&&(e===void 0||r.length===e))return r;e!==void 0&&Oa(e,"length");let n=Ea(r),s=e!==void 0?` o\
f length ${e}`:"",o=n?`length=${r.length}`:`type=${typeof r}`,i=Aa(t)+"expected Uint8Array"+s+", got "+o;throw n?new RangeError(i):new TypeError(i)}function _o(r){return new Uint32Array(r.buffer,r.byteOffset,Math.floor(r.byteLength/4))}function Bo(...r){for(let e=0;e<r.length;e++)r[e].fill(0)}var Or=new Uint8Array(new Uint32Array([287454020]).buffer)[0]===68;function mt(r){return r<<24&4278190080|r<<8&16711680|r>>>8&65280|r>>>24&255}function ib(r){for(let e=0;e<r.length;e++)r[e]=mt(r[e]);return r}var No=Or?r=>r:ib;function yn(r,e){return!r.byteLength||!e.byteLength?!1:r.buffer===e.buffer&&r.byteOffset<e.byteOffset+e.byteLength&&e.byteOffset<r.byteOffset+r.byteLength}function Ma(r,e){if(r=bt(r),e=bt(e),r.length!==e.length)return!1;let t=0;for(let n=0;n<r.length;n++)t|=r[n]^e[n];return t===0}function Ho(r,e,t=0){for(let n=t;n<r.length;n++)if(Ea(r[n]))throw new TypeError(e?"AAD expected as a single argument":"AAD not supported")}function ab(r){if(!r)return!0;let e=new Error("cannot encrypt\
() twice with same key + nonce");throw Object.defineProperty(e,"code",{value:"ERR_CIPHER_ENCRYPT_TWICE"}),e}var Ra=(r,e)=>{function t(n,...s){if(bt(n,void 0,"key"),r.nonceLength!==void 0){let u=s[0];bt(
u,r.varSizeNonce?void 0:r.nonceLength,"nonce"),s[0]=du(u)}let o=r.tagLength,i=r.nonceLength!==void 0?1:0;r.withAAD||Ho(s,!1,i),r.withAAD&&s[i]!==void 0&&bt(s[i],void 0,"AAD");let a=e(n,...s),c=(u,d)=>{
if(d!==void 0){if(u!==2)throw new TypeError("cipher output not supported");bt(d,void 0,"output")}},l=!1;return{encrypt(u,d){return l=ab(l),bt(u,void 0,"data"),c(a.encrypt.length,d),a.encrypt(u,d)},decrypt(u,d){
if(bt(u,void 0,"data"),o&&u.length<o)throw new Error('"ciphertext" expected length >= tagLength='+o);return c(a.decrypt.length,d),a.decrypt(u,d)}}}return Object.assign(t,r),t};function fu(r,e,t=!0){if(Oa(
r,"expectedLength"),lu(t,"onlyAligned"),e===void 0)return new Uint8Array(r);if(bt(e,r,"output"),t&&!uu(e))throw new Error("invalid output, must be aligned");return e}function uu(r){return r.byteOffset%4===0}function du(r){bt(r);let e=new Uint8Array(r.length);return e.set(r),e}var Ta=16,cb=512,lb=(()=>{let r=new Int32Array(256);for(let e=0;e<256;e++){let t=0;for(let n=0;n<8;n++)e&1<<n&&(t^=3774873600>>>7-n);r[e]=t}return r})(),he=new Int32Array(1024),pe=new Int32Array(1024),
me=new Int32Array(1024),ge=new Int32Array(1024),we=new Int32Array(4),Gt=new Uint8Array(Ta),xn=(r,e)=>r[e]<<24|r[e+1]<<16|r[e+2]<<8|r[e+3],bn=(r,e)=>r[e+3]<<24|r[e+2]<<16|r[e+1]<<8|r[e];function fb(r,e,t,n,s,o,i,a,c,l){let f=1<<o;for(let u=0;u<s;u++){let d=u*f;r[d]=0,e[d]=0,t[d]=0,n[d]=0;for(let h=f>>>1;h>=1;h>>>=1){let p=d+h;r[p]=i,e[p]=a,t[p]=c,n[p]=l;let m=-(l&1);l=l>>>1|c<<31,c=c>>>
1|a<<31,a=a>>>1|i<<31,i=i>>>1^3774873600&m}for(let h=2;h<f;h<<=1){let p=d+h,m=r[p],g=e[p],y=t[p],w=n[p];for(let v=1;v<h;v++){let k=d+v,M=p+v;r[M]=m^r[k],e[M]=g^e[k],t[M]=y^t[k],n[M]=w^n[k]}}}}function Po(r,e,t,n,s,o,i,a,c){
let l=0,f=0,u=0,d=0;for(let h=3;h>=0;h--){let p=h===3?c:h===2?a:h===1?i:o;if(s){if(h<3){let v=d;d=u,u=f,f=l^v<<31^v<<30^v<<25,l=v^v>>>1^v>>>2^v>>>7}let m=p>>>24,g=(p>>>16&255)+256,y=(p>>>8&255)+512,w=(p&
255)+768;l^=r[m]^r[g]^r[y]^r[w],f^=e[m]^e[g]^e[y]^e[w],u^=t[m]^t[g]^t[y]^t[w],d^=n[m]^n[g]^n[y]^n[w]}else for(let m=0;m<4;m++){let g=lb[d&255];d=d>>>8|u<<24,u=u>>>8|f<<24,f=f>>>8|l<<24,l=l>>>8^g;let y=p>>>
4&15,w=(p&15)+16;l^=r[y]^r[w],f^=e[y]^e[w],u^=t[y]^t[w],d^=n[y]^n[w],p>>>=8}}we[0]=l,we[1]=f,we[2]=u,we[3]=d}function np(r,e,t){let n=we[0],s=we[1],o=we[2],i=we[3];if(t)for(let a=0;a<e;a+=16){let c=i>>>
24^r[a+3],l=((i>>>16^r[a+2])&255)+256,f=((i>>>8^r[a+1])&255)+512,u=((i^r[a])&255)+768,d=he[c]^he[l]^he[f]^he[u],h=pe[c]^pe[l]^pe[f]^pe[u],p=me[c]^me[l]^me[f]^me[u],m=ge[c]^ge[l]^ge[f]^ge[u],g=m;m=p,p=
h,h=d^g<<31^g<<30^g<<25,d=g^g>>>1^g>>>2^g>>>7,c=o>>>24^r[a+7],l=((o>>>16^r[a+6])&255)+256,f=((o>>>8^r[a+5])&255)+512,u=((o^r[a+4])&255)+768,d^=he[c]^he[l]^he[f]^he[u],h^=pe[c]^pe[l]^pe[f]^pe[u],p^=me[c]^
me[l]^me[f]^me[u],m^=ge[c]^ge[l]^ge[f]^ge[u],g=m,m=p,p=h,h=d^g<<31^g<<30^g<<25,d=g^g>>>1^g>>>2^g>>>7,c=s>>>24^r[a+11],l=((s>>>16^r[a+10])&255)+256,f=((s>>>8^r[a+9])&255)+512,u=((s^r[a+8])&255)+768,d^=
he[c]^he[l]^he[f]^he[u],h^=pe[c]^pe[l]^pe[f]^pe[u],p^=me[c]^me[l]^me[f]^me[u],m^=ge[c]^ge[l]^ge[f]^ge[u],g=m,m=p,p=h,h=d^g<<31^g<<30^g<<25,d=g^g>>>1^g>>>2^g>>>7,c=n>>>24^r[a+15],l=((n>>>16^r[a+14])&255)+
256,f=((n>>>8^r[a+13])&255)+512,u=((n^r[a+12])&255)+768,n=d^he[c]^he[l]^he[f]^he[u],s=h^pe[c]^pe[l]^pe[f]^pe[u],o=p^me[c]^me[l]^me[f]^me[u],i=m^ge[c]^ge[l]^ge[f]^ge[u]}else for(let a=0;a<e;a+=16){let c=i>>>
24^r[a+12],l=((i>>>16^r[a+13])&255)+256,f=((i>>>8^r[a+14])&255)+512,u=((i^r[a+15])&255)+768,d=he[c]^he[l]^he[f]^he[u],h=pe[c]^pe[l]^pe[f]^pe[u],p=me[c]^me[l]^me[f]^me[u],m=ge[c]^ge[l]^ge[f]^ge[u],g=m;
m=p,p=h,h=d^g<<31^g<<30^g<<25,d=g^g>>>1^g>>>2^g>>>7,c=o>>>24^r[a+8],l=((o>>>16^r[a+9])&255)+256,f=((o>>>8^r[a+10])&255)+512,u=((o^r[a+11])&255)+768,d^=he[c]^he[l]^he[f]^he[u],h^=pe[c]^pe[l]^pe[f]^pe[u],
p^=me[c]^me[l]^me[f]^me[u],m^=ge[c]^ge[l]^ge[f]^ge[u],g=m,m=p,p=h,h=d^g<<31^g<<30^g<<25,d=g^g>>>1^g>>>2^g>>>7,c=s>>>24^r[a+4],l=((s>>>16^r[a+5])&255)+256,f=((s>>>8^r[a+6])&255)+512,u=((s^r[a+7])&255)+
768,d^=he[c]^he[l]^he[f]^he[u],h^=pe[c]^pe[l]^pe[f]^pe[u],p^=me[c]^me[l]^me[f]^me[u],m^=ge[c]^ge[l]^ge[f]^ge[u],g=m,m=p,p=h,h=d^g<<31^g<<30^g<<25,d=g^g>>>1^g>>>2^g>>>7,c=n>>>24^r[a],l=((n>>>16^r[a+1])&
255)+256,f=((n>>>8^r[a+2])&255)+512,u=((n^r[a+3])&255)+768,n=d^he[c]^he[l]^he[f]^he[u],s=h^pe[c]^pe[l]^pe[f]^pe[u],o=p^me[c]^me[l]^me[f]^me[u],i=m^ge[c]^ge[l]^ge[f]^ge[u]}we[0]=n,we[1]=s,we[2]=o,we[3]=
i}function sp(r,e,t,n,s){we[0]=0,we[1]=0,we[2]=0,we[3]=0;let o=s>cb;return fb(he,pe,me,ge,o?4:2,o?8:4,r,e,t,n),o?1024:32}function hu(r,e,t){let n=e.length,s=n-n%Ta;if(s>0)if(r===1024)np(e,s,t);else for(let o=0;o<s;o+=Ta)t?Po(he,pe,me,ge,!1,we[0]^bn(e,o+12),we[1]^bn(e,o+8),we[2]^bn(e,o+4),we[3]^bn(e,o)):Po(he,pe,me,ge,!1,
we[0]^xn(e,o),we[1]^xn(e,o+4),we[2]^xn(e,o+8),we[3]^xn(e,o+12));if(s<n){Gt.fill(0),Gt.set(e.subarray(s));try{r===1024?np(Gt,Ta,t):t?Po(he,pe,me,ge,!1,we[0]^bn(Gt,12),we[1]^bn(Gt,8),we[2]^bn(Gt,4),we[3]^
bn(Gt,0)):Po(he,pe,me,ge,!1,we[0]^xn(Gt,0),we[1]^xn(Gt,4),we[2]^xn(Gt,8),we[3]^xn(Gt,12))}finally{Gt.fill(0)}}}function pu(r,e,t,n,s){Po(he,pe,me,ge,r===1024,we[0]^e,we[1]^t,we[2]^n,we[3]^s)}function op(){
return we}function ip(r){we.fill(0),Gt.fill(0),he.fill(0,0,r),pe.fill(0,0,r),me.fill(0,0,r),ge.fill(0,0,r)}var mu=16;var hb=283;function hp(r){if(![16,24,32].includes(r.length))throw new Error('"aes key" expected Uint8Array of length 16/24/32, got length='+r.length)}function gu(r){return r<<1^hb&-(r>>7)}function ap(r,e){
let t=0;for(;e>0;e>>=1)t^=r&-(e&1),r=gu(r);return t}var ye=(()=>{let r=new Uint8Array(256);for(let t=0,n=1;t<256;t++,n^=gu(n))r[t]=n;let e=new Uint8Array(256);e[0]=99;for(let t=0;t<255;t++){let n=r[255-t];n|=n<<8,e[r[t]]=(n^n>>4^n>>5^n>>6^n>>7^99)&255}
return Bo(r),e})();var pb=r=>r<<24|r>>>8,mb=r=>r<<8|r>>>24,Ia=r=>{let e=new Int32Array(256);for(let t=0;t<256;t++){let n=ye[t],s=ap(n,3)<<24|n<<16|n<<8|ap(n,2);for(let o=0;o<r;o++)s=mb(s);e[t]=s}return e},z=Ia(0),Y=Ia(1),
J=Ia(2),X=Ia(3);var gb=(()=>{let r=new Uint8Array(16);for(let e=0,t=1;e<16;e++,t=gu(t))r[e]=t;return r})(),U=new Int32Array(60),ce=new Int32Array(4),Uo=new Int32Array(1024),Fs=new Uint8Array(mu),qs=new Uint8Array(mu),
Gr=(r,e)=>r[e]|r[e+1]<<8|r[e+2]<<16|r[e+3]<<24,Ot=(r,e,t)=>{r[e]=t,r[e+1]=t>>>8,r[e+2]=t>>>16,r[e+3]=t>>>24},cp=r=>ye[r&255]|ye[r>>>8&255]<<8|ye[r>>>16&255]<<16|ye[r>>>24]<<24;function lp(r,e){bt(r,void 0,
"aes key"),hp(r);let t=r.length,n=t>>>2,s=t+28;for(let o=0,i=0;o<n;o++,i+=4)e[o]=Gr(r,i);for(let o=n;o<s;o++){let i=e[o-1];o%n===0?i=cp(pb(i))^gb[o/n-1]:n>6&&(o&7)===4&&(i=cp(i)),e[o]=e[o-n]^i}return s}function js(r,e,t,n,s){let o=s-4;r^=U[0],e^=U[1],t^=U[2],n^=U[3];let i=0,a=0,c=0,l=0;for(let f=4;f<o-4;f+=8)i=z[r&255]^Y[e>>>8&255]^J[t>>>16&255]^X[n>>>24]^U[f],a=z[e&255]^Y[t>>>8&255]^J[n>>>16&255]^X[r>>>
24]^U[f+1],c=z[t&255]^Y[n>>>8&255]^J[r>>>16&255]^X[e>>>24]^U[f+2],l=z[n&255]^Y[r>>>8&255]^J[e>>>16&255]^X[t>>>24]^U[f+3],r=z[i&255]^Y[a>>>8&255]^J[c>>>16&255]^X[l>>>24]^U[f+4],e=z[a&255]^Y[c>>>8&255]^
J[l>>>16&255]^X[i>>>24]^U[f+5],t=z[c&255]^Y[l>>>8&255]^J[i>>>16&255]^X[a>>>24]^U[f+6],n=z[l&255]^Y[i>>>8&255]^J[a>>>16&255]^X[c>>>24]^U[f+7];i=z[r&255]^Y[e>>>8&255]^J[t>>>16&255]^X[n>>>24]^U[o-4],a=z[e&
255]^Y[t>>>8&255]^J[n>>>16&255]^X[r>>>24]^U[o-3],c=z[t&255]^Y[n>>>8&255]^J[r>>>16&255]^X[e>>>24]^U[o-2],l=z[n&255]^Y[r>>>8&255]^J[e>>>16&255]^X[t>>>24]^U[o-1],ce[0]=(ye[i&255]|ye[a>>>8&255]<<8|ye[c>>>
16&255]<<16|ye[l>>>24]<<24)^U[o],ce[1]=(ye[a&255]|ye[c>>>8&255]<<8|ye[l>>>16&255]<<16|ye[i>>>24]<<24)^U[o+1],ce[2]=(ye[c&255]|ye[l>>>8&255]<<8|ye[i>>>16&255]<<16|ye[a>>>24]<<24)^U[o+2],ce[3]=(ye[l&255]|
ye[i>>>8&255]<<8|ye[a>>>16&255]<<16|ye[c>>>24]<<24)^U[o+3]}function wb(r,e,t,n,s,o,i,a,c,l,f,u,d){let h=U[d],p=U[d+1],m=U[d+2],g=U[d+3],y=U[d+4],w=U[d+5],v=U[d+6],k=U[d+7],M=U[d+8],T=U[d+9],I=U[d+10],L=U[d+11],q=U[d+12],D=U[d+13],F=U[d+14],Q=U[d+15],j=U[d+16],
G=U[d+17],V=U[d+18],A=U[d+19],P=U[d+20],K=U[d+21],Z=U[d+22],oe=U[d+23],ae=U[d+24],ne=U[d+25],ve=U[d+26],He=U[d+27],Ce=U[d+28],qe=U[d+29],Qe=U[d+30],dt=U[d+31],ct=U[12],Kt=U[13],jr=U[14],un=U[15],qn=U[16],
Ms=U[17],Rs=U[18],Ts=U[19],Ls=U[20],Is=U[21],Cs=U[22],Of=U[23],Mf=U[24],Ki=U[25],$i=U[26],Wi=U[27];for(;f<u;f+=4,o++){let jn=r^(a?z[o^i]:X[o^i]),Se=e^z[jn&255],Ee=t^X[jn>>>24],_e=n^J[jn>>>16&255],Be=s^
Y[jn>>>8&255],Oe=0,Me=0,Re=0,Te=0;d>12&&(Oe=z[Se&255]^Y[Ee>>>8&255]^J[_e>>>16&255]^X[Be>>>24]^ct,Me=z[Ee&255]^Y[_e>>>8&255]^J[Be>>>16&255]^X[Se>>>24]^Kt,Re=z[_e&255]^Y[Be>>>8&255]^J[Se>>>16&255]^X[Ee>>>
24]^jr,Te=z[Be&255]^Y[Se>>>8&255]^J[Ee>>>16&255]^X[_e>>>24]^un,Se=z[Oe&255]^Y[Me>>>8&255]^J[Re>>>16&255]^X[Te>>>24]^qn,Ee=z[Me&255]^Y[Re>>>8&255]^J[Te>>>16&255]^X[Oe>>>24]^Ms,_e=z[Re&255]^Y[Te>>>8&255]^
J[Oe>>>16&255]^X[Me>>>24]^Rs,Be=z[Te&255]^Y[Oe>>>8&255]^J[Me>>>16&255]^X[Re>>>24]^Ts,d>20&&(Oe=z[Se&255]^Y[Ee>>>8&255]^J[_e>>>16&255]^X[Be>>>24]^Ls,Me=z[Ee&255]^Y[_e>>>8&255]^J[Be>>>16&255]^X[Se>>>24]^
Is,Re=z[_e&255]^Y[Be>>>8&255]^J[Se>>>16&255]^X[Ee>>>24]^Cs,Te=z[Be&255]^Y[Se>>>8&255]^J[Ee>>>16&255]^X[_e>>>24]^Of,Se=z[Oe&255]^Y[Me>>>8&255]^J[Re>>>16&255]^X[Te>>>24]^Mf,Ee=z[Me&255]^Y[Re>>>8&255]^J[Te>>>
16&255]^X[Oe>>>24]^Ki,_e=z[Re&255]^Y[Te>>>8&255]^J[Oe>>>16&255]^X[Me>>>24]^$i,Be=z[Te&255]^Y[Oe>>>8&255]^J[Me>>>16&255]^X[Re>>>24]^Wi)),Oe=z[Se&255]^Y[Ee>>>8&255]^J[_e>>>16&255]^X[Be>>>24]^h,Me=z[Ee&255]^
Y[_e>>>8&255]^J[Be>>>16&255]^X[Se>>>24]^p,Re=z[_e&255]^Y[Be>>>8&255]^J[Se>>>16&255]^X[Ee>>>24]^m,Te=z[Be&255]^Y[Se>>>8&255]^J[Ee>>>16&255]^X[_e>>>24]^g,Se=z[Oe&255]^Y[Me>>>8&255]^J[Re>>>16&255]^X[Te>>>
24]^y,Ee=z[Me&255]^Y[Re>>>8&255]^J[Te>>>16&255]^X[Oe>>>24]^w,_e=z[Re&255]^Y[Te>>>8&255]^J[Oe>>>16&255]^X[Me>>>24]^v,Be=z[Te&255]^Y[Oe>>>8&255]^J[Me>>>16&255]^X[Re>>>24]^k,Oe=z[Se&255]^Y[Ee>>>8&255]^J[_e>>>
16&255]^X[Be>>>24]^M,Me=z[Ee&255]^Y[_e>>>8&255]^J[Be>>>16&255]^X[Se>>>24]^T,Re=z[_e&255]^Y[Be>>>8&255]^J[Se>>>16&255]^X[Ee>>>24]^I,Te=z[Be&255]^Y[Se>>>8&255]^J[Ee>>>16&255]^X[_e>>>24]^L,Se=z[Oe&255]^Y[Me>>>
8&255]^J[Re>>>16&255]^X[Te>>>24]^q,Ee=z[Me&255]^Y[Re>>>8&255]^J[Te>>>16&255]^X[Oe>>>24]^D,_e=z[Re&255]^Y[Te>>>8&255]^J[Oe>>>16&255]^X[Me>>>24]^F,Be=z[Te&255]^Y[Oe>>>8&255]^J[Me>>>16&255]^X[Re>>>24]^Q,
Oe=z[Se&255]^Y[Ee>>>8&255]^J[_e>>>16&255]^X[Be>>>24]^j,Me=z[Ee&255]^Y[_e>>>8&255]^J[Be>>>16&255]^X[Se>>>24]^G,Re=z[_e&255]^Y[Be>>>8&255]^J[Se>>>16&255]^X[Ee>>>24]^V,Te=z[Be&255]^Y[Se>>>8&255]^J[Ee>>>16&
255]^X[_e>>>24]^A,Se=z[Oe&255]^Y[Me>>>8&255]^J[Re>>>16&255]^X[Te>>>24]^P,Ee=z[Me&255]^Y[Re>>>8&255]^J[Te>>>16&255]^X[Oe>>>24]^K,_e=z[Re&255]^Y[Te>>>8&255]^J[Oe>>>16&255]^X[Me>>>24]^Z,Be=z[Te&255]^Y[Oe>>>
8&255]^J[Me>>>16&255]^X[Re>>>24]^oe,Oe=z[Se&255]^Y[Ee>>>8&255]^J[_e>>>16&255]^X[Be>>>24]^ae,Me=z[Ee&255]^Y[_e>>>8&255]^J[Be>>>16&255]^X[Se>>>24]^ne,Re=z[_e&255]^Y[Be>>>8&255]^J[Se>>>16&255]^X[Ee>>>24]^
ve,Te=z[Be&255]^Y[Se>>>8&255]^J[Ee>>>16&255]^X[_e>>>24]^He,l[f]=c[f]^(ye[Oe&255]|ye[Me>>>8&255]<<8|ye[Re>>>16&255]<<16|ye[Te>>>24]<<24)^Ce,l[f+1]=c[f+1]^(ye[Me&255]|ye[Re>>>8&255]<<8|ye[Te>>>16&255]<<
16|ye[Oe>>>24]<<24)^qe,l[f+2]=c[f+2]^(ye[Re&255]|ye[Te>>>8&255]<<8|ye[Oe>>>16&255]<<16|ye[Me>>>24]<<24)^Qe,l[f+3]=c[f+3]^(ye[Te&255]|ye[Oe>>>8&255]<<8|ye[Me>>>16&255]<<16|ye[Re>>>24]<<24)^dt}}function fp(r,e,t,n,s,o,i,a,c,l){
let f=(e?n:mt(i))>>>0;if(l<=8){for(let G=0;G<l;G+=4)if(e?n=f:i=mt(f),js(n,s,o,i,r),c[G]=a[G]^ce[0],c[G+1]=a[G+1]^ce[1],c[G+2]=a[G+2]^ce[2],c[G+3]=a[G+3]^ce[3],f=f+1>>>0,!t&&!e&&f===0){let V=mt(o)+1>>>
0;if(o=mt(V),V===0){let A=mt(s)+1>>>0;s=mt(A),A===0&&(n=mt(mt(n)+1>>>0))}}e?n=f:i=mt(f),ce[0]=n,ce[1]=s,ce[2]=o,ce[3]=i;return}let u=U[0],d=U[1],h=U[2],p=U[3],m=U[4],g=U[5],y=U[6],w=U[7],v=U[8],k=U[9],
M=U[10],T=U[11],I=r-32,L=e?u&255:p>>>24,q,D,F,Q;if(e){let G=s^d,V=o^h,A=i^p;q=Y[G>>>8&255]^J[V>>>16&255]^X[A>>>24]^m,D=z[G&255]^Y[V>>>8&255]^J[A>>>16&255]^g,F=z[V&255]^Y[A>>>8&255]^X[G>>>24]^y,Q=z[A&255]^
J[G>>>16&255]^X[V>>>24]^w}else{let G=n^u,V=s^d,A=o^h;q=z[G&255]^Y[V>>>8&255]^J[A>>>16&255]^m,D=z[V&255]^Y[A>>>8&255]^X[G>>>24]^g,F=z[A&255]^J[G>>>16&255]^X[V>>>24]^y,Q=Y[G>>>8&255]^J[V>>>16&255]^X[A>>>
24]^w}let j=0;for(;j<l;){let G=f&255,V=256-G<<2,A=j+V<l?j+V:l,P,K,Z;if(e){let qe=f^u;P=D^X[qe>>>24],K=F^J[qe>>>16&255],Z=Q^Y[qe>>>8&255]}else{let qe=mt(f)^p;P=D^J[qe>>>16&255],K=F^Y[qe>>>8&255],Z=Q^z[qe&
255]}let oe=Y[P>>>8&255]^J[K>>>16&255]^X[Z>>>24]^v,ae=z[P&255]^Y[K>>>8&255]^J[Z>>>16&255]^k,ne=z[K&255]^Y[Z>>>8&255]^X[P>>>24]^M,ve=z[Z&255]^J[P>>>16&255]^X[K>>>24]^T;wb(q,oe,ae,ne,ve,G,L,e,a,c,j,A,I);
let He=A-j>>>2,Ce=f+He>>>0;if(!t&&!e&&Ce<f){let qe=mt(o)+1>>>0;if(o=mt(qe),qe===0){let Kt=mt(s)+1>>>0;s=mt(Kt),Kt===0&&(n=mt(mt(n)+1>>>0))}let Qe=n^u,dt=s^d,ct=o^h;q=z[Qe&255]^Y[dt>>>8&255]^J[ct>>>16&
255]^m,D=z[dt&255]^Y[ct>>>8&255]^X[Qe>>>24]^g,F=z[ct&255]^J[Qe>>>16&255]^X[dt>>>24]^y,Q=Y[Qe>>>8&255]^J[dt>>>16&255]^X[ct>>>24]^w}f=Ce,j=A}e?n=f:i=mt(f),ce[0]=n,ce[1]=s,ce[2]=o,ce[3]=i}var up=1073741824;
function dp(r,e,t,n,s,o,i,a,c){let l=a.length,f=l-l%mu;if(f>0)if(Or&&((a.byteOffset|c.byteOffset)&3)===0){let u=0;for(;u<f;){let d=f-u>up?up:f-u,h=d>>>2,p=new Int32Array(a.buffer,a.byteOffset+u,h),m=new Int32Array(
c.buffer,c.byteOffset+u,h);fp(r,e,t,n,s,o,i,p,m,h),n=ce[0],s=ce[1],o=ce[2],i=ce[3],u+=d}}else try{let u=0;for(;u<f;){let d=f-u>4096?4096:f-u,h=d>>>2;for(let p=0,m=u;p<h;p++,m+=4)Uo[p]=Gr(a,m);fp(r,e,t,
n,s,o,i,Uo,Uo,h),n=ce[0],s=ce[1],o=ce[2],i=ce[3];for(let p=0,m=u;p<h;p++,m+=4)Ot(c,m,Uo[p]);u+=d}}finally{Uo.fill(0)}if(f<l){js(n,s,o,i,r);try{Ot(Fs,0,ce[0]),Ot(Fs,4,ce[1]),Ot(Fs,8,ce[2]),Ot(Fs,12,ce[3]);
for(let u=f,d=0;u<l;u++,d++)c[u]=a[u]^Fs[d]}finally{Fs.fill(0)}}ce[0]=n,ce[1]=s,ce[2]=o,ce[3]=i}function yb(r,e,t,n){let s=e*8,o=t*8,i=Math.floor(s/4294967296)|0,a=s|0,c=Math.floor(o/4294967296)|0,l=o|0;n?pu(r,c,l,i,a):pu(r,i,a,c,l)}var La=(r,e,t)=>n=>{if(!Number.isSafeInteger(n)||e>n||n>t){let s="["+e+".."+t+"]";throw new Error(""+r+": expected value in range "+s+", got "+n)}},pp=Ra({blockSize:16,nonceLength:12,tagLength:16,withAAD:!0,
varSizeNonce:!0},function(e,t,n,...s){Ho(s,!0);let o=16,i=La("AAD",0,2**36),a=La("plaintext",0,2**36),c=La("nonce",12,12),l=La("ciphertext",16,2**36+16);bt(e,void 0,"aes key"),hp(e),c(t.length),n!==void 0&&
i(n.length);let f=Gr(t,0),u=Gr(t,4),d=Gr(t,8);function h(){let m=lp(e,U),g=new Uint8Array(e.length);try{js(0,f,u,d,m);let y=ce[0],w=ce[1];js(1,f,u,d,m);let v=ce[0],k=ce[1],M=-(y&1),T=y>>>1|w<<31,I=w>>>
1|v<<31,L=v>>>1|k<<31,q=k>>>1^3774873600&M;for(let D=0,F=2;D<g.length;D+=8,F++)js(F,f,u,d,m),Ot(g,D,ce[0]),Ot(g,D+4,ce[1]);return lp(g,U),{tw:m,h0:q,h1:L,h2:I,h3:T}}finally{g.fill(0)}}function p(m,g,y,w,v,k){
let M=n?n.length:0,T=sp(g,y,w,v,k.length+M);try{n&&M&&hu(T,n,!0),k.length&&hu(T,k,!0),yb(T,M,k.length,!0);let I=op();js(I[3]^f,I[2]^u,I[1]^d,I[0]&2147483647,m)}finally{ip(T)}}return{encrypt(m){a(m.length);
let g=m.length;try{let{tw:y,h0:w,h1:v,h2:k,h3:M}=h(),T=new Uint8Array(g+o);p(y,w,v,k,M,m);let I=ce[0],L=ce[1],q=ce[2],D=ce[3];return Ot(T,g,I),Ot(T,g+4,L),Ot(T,g+8,q),Ot(T,g+12,D),dp(y,!0,!0,I,L,q,D|2147483648,
m,T.subarray(0,g)),T}finally{U.fill(0),ce.fill(0)}},decrypt(m){l(m.length);let g=m.subarray(0,-o),y=m.subarray(-o);try{let{tw:w,h0:v,h1:k,h2:M,h3:T}=h(),I=new Uint8Array(g.length);if(dp(w,!0,!0,Gr(y,0),
Gr(y,4),Gr(y,8),Gr(y,12)|2147483648,g,I),p(w,v,k,M,T,I),Ot(qs,0,ce[0]),Ot(qs,4,ce[1]),Ot(qs,8,ce[2]),Ot(qs,12,ce[3]),!Ma(y,qs))throw Bo(I),new Error("invalid polyval tag");return I}finally{U.fill(0),ce.
fill(0),qs.fill(0)}}}});function _a(r,e,t=()=>{}){if(!Array.isArray(r))throw new TypeError(`"${e}" expected array, got type=${typeof r}`);for(let n=0;n<r.length;n++)t(r[n],`${e}[${n}]`);return r}var lt=(r,e,t)=>nr(r,e,t),Ks=Kr;function vn(r,e="object"){if(r===null||typeof r!="object"||Array.isArray(r)||ArrayBuffer.isView(r)||Object.prototype.toString.call(r)!=="[object Object]")throw new TypeError(e==="object"?"expected val\
id options object":`"${e}" expected object, got type=${typeof r}`);return r}var mp=(r,e)=>Object.prototype.hasOwnProperty.call(r,e);function Ue(r,e){let t=r;if(mp(t,e))return r[e];if(e in t){for(let n=Object.
getPrototypeOf(t);n!==null;n=Object.getPrototypeOf(n))if(mp(n,e)){if(n===Object.prototype)return;throw new TypeError(`param "${String(e)}" is invalid: expected own property`)}}}function Vn(r,e){if(typeof r!=
"function")throw new TypeError(`"${e}" is invalid: expected function, got ${typeof r}`);return r}var wp=et,wu=(...r)=>$t(...r),yp=r=>We(r),Do=Gi,Fo=r=>_s(r),Ca=BigInt(0),gp=BigInt(1),xb=r=>r?`"${r}" `:
"";function ir(r,e=""){if(typeof r!="boolean")throw new TypeError(xb(e)+"expected boolean, got type="+typeof r);return r}function bb(r){if(typeof r=="bigint"){if(!kn(r))throw new RangeError("positive \
bigint expected, got "+r)}else Ks(r);return r}function qo(r,e=""){if(typeof r!="number"){let t=e&&`"${e}" `;throw new TypeError(t+"expected number, got type="+typeof r)}if(!Number.isSafeInteger(r)){let t=e&&
`"${e}" `;throw new RangeError(t+"expected safe integer, got "+r)}}function xp(r){if(typeof r!="string")throw new TypeError("hex string expected, got "+typeof r);return r===""?Ca:BigInt("0x"+r)}function Ba(r){return xp(et(r))}function Vr(r){return xp(et(wr(nr(r)).reverse()))}
function yu(r,e){if(Kr(e),e===0)throw new Error("zero output length is invalid");r=bb(r);let t=e*2,n=r.toString(16);if(n.length>t)throw new RangeError("number is too large");return We(n.padStart(t,"0"))}
function Na(r,e){return yu(r,e).reverse()}function wr(r){return Uint8Array.from(lt(r))}function kn(r){return typeof r=="bigint"&&Ca<=r}function xu(r,e,t){return kn(r)&&kn(e)&&kn(t)&&e<=r&&r<t}function zn(r,e,t,n){if(!xu(e,t,n))throw new RangeError("expected valid "+r+": "+t+" <= n < "+n+
", got "+e)}function bu(r){if(r<Ca)throw new Error("expected non-negative bigint, got "+r);return r===Ca?0:r.toString(2).length}var bp=r=>(Ks(r,"n"),(gp<<BigInt(r))-gp);function ar(r,e={},t={},n="object"){vn(r,n),vn(e,"fields"),vn(t,"optFields");function s(i,a,c){let l=n==="object"?`param "${String(i)}"`:`"${n}.${String(i)}"`,f;if(!c&&a==="function")f=r[i];else try{f=
Ue(r,i)}catch{throw new TypeError(`${l} is invalid: expected own property`)}if(c&&f===void 0)return;let u=typeof f;if(u!==a||f===null)throw new TypeError(`${l} is invalid: expected ${a}, got ${u}`)}let o=(i,a)=>Object.
entries(i).forEach(([c,l])=>s(c,l,a));o(e,!1),o(t,!0)}var yt=BigInt(0),Ye=BigInt(1),Xn=BigInt(2),Sp=BigInt(3),vu=BigInt(4),Ep=BigInt(5),vb=BigInt(7),Ap=BigInt(8),kb=BigInt(9),Sb=BigInt(15),Op=BigInt(16),Eb=BigInt("0x10000000000000000");function je(r,e){if(e<=
yt)throw new Error("mod: expected positive modulus, got "+e);let t=r%e;return t>=yt?t:e+t}function Ab(r,e,t){if(t<=Ye)throw new Error("pow: expected modulus > 1, got "+t);if(typeof e!="bigint")throw new TypeError(
"invalid exponent: expected bigint, got "+typeof e);if(e<yt)throw new Error("invalid exponent, negatives unsupported");if(e===yt)return Ye;if(e===Ye)return r;let n=r%t;if(n<yt&&(n+=t),e<Eb){let a=Ye;for(;e>
yt;)e&Ye&&(a=a*n%t),n=n*n%t,e>>=Ye;return a}let s=[];for(;e>yt;)s.push(Number(e&Sb)),e>>=vu;let o=new Array(16);o[0]=Ye,o[1]=n;for(let a=2;a<16;a++)o[a]=o[a-1]*n%t;let i=o[s[s.length-1]];for(let a=s.length-
2;a>=0;a--){i=i*i%t,i=i*i%t,i=i*i%t,i=i*i%t;let c=s[a];c!==0&&(i=i*o[c]%t)}return i}function cr(r,e,t){if(t<=Ye)throw new Error("pow2: expected modulus > 1, got "+t);if(e<yt)throw new Error("pow2: exp\
ected non-negative exponent, got "+e);let n=r;for(;e-- >yt;)n*=n,n%=t;return n}function vp(r,e){if(r===yt)throw new Error("invert: expected non-zero number");if(e<=Ye)throw new Error("invert: expected\
 modulus > 1, got "+e);let t=je(r,e),n=e,s=yt,o=Ye;for(;t!==yt;){let a=n/t,c=n-t*a,l=s-o*a;n=t,t=c,s=o,o=l}if(n!==Ye)throw new Error("invert: does not exist");return je(s,e)}function ku(r,e,t){let n=r;if(!n.eql(n.sqr(e),t))throw new Error("Cannot find square root")}function Su(r,e){if((r&Ye)===yt)throw new Error(e+": expected odd modulus, got "+r)}function Mp(r,e){let t=r,
n=(t.ORDER+Ye)/vu,s=t.pow(e,n);return ku(t,s,e),s}function Ob(r,e){let t=r,n=(t.ORDER-Ep)/Ap,s=t.mul(e,Xn),o=t.pow(s,n),i=t.mul(e,o),a=t.mul(t.mul(i,Xn),o),c=t.mul(i,t.sub(a,t.ONE));return ku(t,c,e),c}
function Mb(r){let e=Ua(r),t=Rp(r),n=t(e,e.neg(e.ONE)),s=t(e,n),o=t(e,e.neg(n)),i=(r+vb)/Op;return((a,c)=>{let l=a,f=l.pow(c,i),u=l.mul(f,n),d=l.mul(f,s),h=l.mul(f,o),p=l.eql(l.sqr(u),c),m=l.eql(l.sqr(
d),c);f=l.cmov(f,u,p),u=l.cmov(h,d,m);let g=l.eql(l.sqr(u),c),y=l.cmov(f,u,g);return ku(l,y,c),y})}function Rp(r){if(r<Sp)throw new Error("sqrt is not defined for small field");Su(r,"tonelliShanks");let e=r-
Ye,t=0;for(;e%Xn===yt;)e/=Xn,t++;let n=Xn,s=Ua(r);for(;jo(s,n)===1;)if(n++>1e3)throw new Error("Cannot find square root: probably non-prime P");if(t===1)return Mp;let o=s.pow(n,e),i=(e+Ye)/Xn;return function(c,l){
let f=c;if(f.is0(l))return l;if(jo(f,l)!==1)throw new Error("Cannot find square root");let u=t,d=f.mul(f.ONE,o),h=f.pow(l,e),p=f.pow(l,i);for(;!f.eql(h,f.ONE);){if(f.is0(h))throw new Error("Cannot fin\
d square root: probably non-prime P");let m=1,g=f.sqr(h);for(;!f.eql(g,f.ONE);)if(m++,g=f.sqr(g),m===u)throw new Error("Cannot find square root");let y=Ye<<BigInt(u-m-1),w=f.pow(d,y);u=m,d=f.sqr(w),h=
f.mul(h,d),p=f.mul(p,w)}return p}}function Rb(r){return Su(r,"Fp.sqrt"),r%vu===Sp?Mp:r%Ap===Ep?Ob:r%Op===kb?Mb(r):Rp(r)}var Tp=(r,e)=>(je(r,e)&Ye)===Ye,Tb=["create","isValid","is0","neg","inv","sqrt",
"sqr","eql","add","sub","mul","pow","div","addN","subN","mulN","sqrN"];function $s(r){if(vn(r,"field"),typeof r.ORDER!="bigint")throw new TypeError('param "ORDER" is invalid: expected bigint, got '+typeof r.
ORDER);qo(r.BYTES,"BYTES"),qo(r.BITS,"BITS");for(let e of Tb)Vn(r[e],"field."+e);if(r.BYTES<1||r.BITS<1)throw new Error("invalid field: expected BYTES/BITS > 0");if(r.ORDER<=Ye)throw new Error("invali\
d field: expected ORDER > 1, got "+r.ORDER);return r}function Pa(r,e,t=!1){$s(r),_a(e,"nums"),ir(t,"passZero");let n=r,s=new Array(e.length).fill(t?n.ZERO:void 0),o=e.reduce((a,c,l)=>n.is0(c)?a:(s[l]=a,n.mul(a,c)),n.ONE),i=n.inv(o);return e.reduceRight(
(a,c,l)=>n.is0(c)?a:(s[l]=n.mul(a,s[l]),n.mul(a,c)),i),s}function jo(r,e){$s(r);let t=r;Su(t.ORDER,"FpLegendre");let n=(t.ORDER-Ye)/Xn,s=t.pow(e,n),o=t.eql(s,t.ONE),i=t.eql(s,t.ZERO),a=t.eql(s,t.neg(t.ONE));if(!o&&!i&&!a)throw new Error("invalid Legendre sy\
mbol result");return o?1:i?0:-1}function Lb(r,e){if(e!==void 0&&Ks(e),r<=yt)throw new Error("invalid n length: expected positive n, got "+r);if(e!==void 0&&e<1)throw new Error("invalid n length: expected positive bit length, got "+e);
let t=bu(r);if(e!==void 0&&e<t)throw new Error(`invalid n length: expected nBitLength (${e}) >= bitLen(n) (${t})`);let n=e!==void 0?e:t,s=Math.ceil(n/8);return{nBitLength:n,nByteLength:s}}var kp=new WeakMap,
Ha=class{ORDER;BITS;BYTES;isLE;ZERO=yt;ONE=Ye;_lengths;_mod;constructor(e,t={}){if(e<=Ye)throw new Error("invalid field: expected ORDER > 1, got "+e);let n;this.isLE=!1,ar(t,{},{BITS:"number",sqrt:"fu\
nction",isLE:"boolean",allowedLengths:"object",modFromBytes:"boolean"});let s=Ue(t,"BITS"),o=Ue(t,"sqrt"),i=Ue(t,"isLE"),a=Ue(t,"allowedLengths"),c=Ue(t,"modFromBytes");typeof s=="number"&&(n=s),typeof o==
"function"&&Object.defineProperty(this,"sqrt",{value:o,enumerable:!0}),typeof i=="boolean"&&(this.isLE=i),a&&(this._lengths=Object.freeze(a.slice())),typeof c=="boolean"&&(this._mod=c);let{nBitLength:l,
nByteLength:f}=Lb(e,n);if(f>2048)throw new Error("invalid field: expected ORDER of <= 2048 bytes");this.ORDER=e,this.BITS=l,this.BYTES=f,Object.freeze(this)}create(e){return je(e,this.ORDER)}isValid(e){
if(typeof e!="bigint")throw new TypeError("invalid field element: expected bigint, got "+typeof e);return yt<=e&&e<this.ORDER}is0(e){return e===yt}isValidNot0(e){return!this.is0(e)&&this.isValid(e)}isOdd(e){
return(e&Ye)===Ye}neg(e){return je(-e,this.ORDER)}eql(e,t){return e===t}sqr(e){return je(e*e,this.ORDER)}add(e,t){return je(e+t,this.ORDER)}sub(e,t){return je(e-t,this.ORDER)}mul(e,t){return je(e*t,this.
ORDER)}pow(e,t){return Ab(e,t,this.ORDER)}div(e,t){return je(e*vp(t,this.ORDER),this.ORDER)}sqrN(e){return e*e}addN(e,t){return e+t}subN(e,t){return e-t}mulN(e,t){return e*t}inv(e){return vp(e,this.ORDER)}sqrt(e){
let t=kp.get(this);return t||kp.set(this,t=Rb(this.ORDER)),t(this,e)}toBytes(e){return this.isLE?Na(e,this.BYTES):yu(e,this.BYTES)}fromBytes(e,t=!1){lt(e),ir(t,"skipValidation");let{_lengths:n,BYTES:s,
isLE:o,ORDER:i,_mod:a}=this;if(n){if(e.length<1||!n.includes(e.length)||e.length>s)throw new Error("Field.fromBytes: expected "+n+" bytes, got "+e.length);let l=new Uint8Array(s);l.set(e,o?0:l.length-
e.length),e=l}if(e.length!==s)throw new Error("Field.fromBytes: expected "+s+" bytes, got "+e.length);let c=o?Vr(e):Ba(e);if(a&&(c=je(c,i)),!t&&!this.isValid(c))throw new Error("invalid field element:\
 outside of range 0..ORDER");return c}invertBatch(e){return Pa(this,e,!0)}cmov(e,t,n){return ir(n,"condition"),n?t:e}};function Ua(r,e={}){return Object.freeze(Ha.prototype),new Ha(r,e)}var Ou=BigInt(0),Ko=BigInt(1),Ib=BigInt(4),Eu=16,Lp=128,Cb=5,Ip=2**31;function $o(r){let e=r;if(typeof e!="function")throw new TypeError('"Point" expected constructor, got type='+typeof r);Vn(e.fromAffine,
"Point.fromAffine"),Vn(e.fromBytes,"Point.fromBytes"),Vn(e.fromHex,"Point.fromHex"),vn(e.BASE,"Point.BASE"),vn(e.ZERO,"Point.ZERO"),$s(e.Fp),$s(e.Fn)}function _p(r,e){$o(r),Bp(e,r);let t=Pa(r.Fp,e.map(
n=>n.Z));return e.map((n,s)=>r.fromAffine(n.toAffine(t[s])))}function _b(r,e,t=1){if(Ks(r,"windowSize"),r<t||r>e)throw new RangeError("invalid window size, expected ["+t+".."+e+"], got W="+r)}function Bb(r,e){
let t=r*(4*e+128);if(t>Ip)throw new RangeError("invalid window size: table would need ~"+Math.ceil(t/2**20)+" MiB, max "+Ip/2**20+" MiB")}function Nb(r,e){if(r!==void 0){Vn(r,"randomBytes");try{let t=r(
e);if(!Do(t)||t.length!==e)return}catch{return}return r}}function Bp(r,e){_a(r,"points"),r.forEach((t,n)=>{if(!(t instanceof e))throw new Error("invalid point at index "+n)})}function Hb(r,e,t){if(!Array.
isArray(r))throw new Error("array of scalars expected");r.forEach((n,s)=>{if(!(t===void 0?e.isValid(n):kn(n)&&n<t))throw new Error("invalid scalar at index "+s)})}var Np=new WeakMap;function Au(r){return Np.
get(r)||1}function Pb(r,e){let t=r.double(),n=[r];for(let s=1;s<e;s++)n.push(n[s-1].add(t));return n}function Ub(r,e){let t=2**e,n=t/2,s=BigInt(t-1),o=[];for(;r>Ou;){let i=0;r&Ko&&(i=Number(r&s),i>=n&&
(i-=t),r-=BigInt(i)),o.push(i),r>>=Ko}return o}function Db(r,e,t){let n=2**e,s=n/2,o=BigInt(n-1),i=BigInt(e),a=[];for(let c=0;c<t;c++){let l=Number(r&o);r>>=i,l>s&&(l-=n,r+=Ko),a.push(l)}if(r!==Ou)throw new Error(
"invalid wnaf");return a}function Fb(r,e,t){let n=0;for(let o of t)n=Math.max(n,o.length);let s=r;for(let o=n-1;o>=0;o--){o!==n-1&&(s=s.double());for(let i=0;i<t.length;i++){let a=t[i][o];if(a){let c=e[i][Math.
abs(a)-1>>1];s=s.add(a<0?c.negate():c)}}}return s}var Da=class{Point;BASE;ZERO;randomBytes;wnafPrecomputes=new WeakMap;baseCanBeBlinded;bits;constructor(e,t){$o(e),this.randomBytes=Nb(t,Eu),this.Point=
e,this.BASE=e.BASE,this.ZERO=e.ZERO,this.bits=e.Fn.BITS}buildWnafTable(e,t,n){let s=Math.ceil(n/t)+1,o=2**(t-1),i=[],a=e;for(let c=0;c<s;c++){let l=a;for(let f=0;f<o;f++)i.push(l),l=l.add(a);a=i[i.length-
1].double()}return{W:t,bits:n,windows:s,comp:i}}wnafCachedCT(e,t){let{W:n,windows:s,comp:o}=e,i=2**(n-1),a=Db(t,n,s),c=this.ZERO,l=this.BASE;for(let f=0;f<s;f++){let u=a[f],d=f*i,h=Math.abs(u)-1,p=o[d];
for(let g=1;g<i;g++)p=g===h?o[d+g]:p;let m=p.negate();u===0?l=l.add(o[d]):c=c.add(u<0?m:p)}return{p:c,f:l}}getWnafPrecomputes(e,t,n,s){let o=this.wnafPrecomputes.get(t),i=o?.find(a=>a.W===e&&a.bits===
n);return i||(i=this.buildWnafTable(t,e,n),typeof s=="function"&&(i={...i,comp:s(i.comp)}),o||(o=[],this.wnafPrecomputes.set(t,o)),o.push(i)),i}assertPoint(e){if(!(e instanceof this.Point))throw new TypeError(
'"point" expected Point instance, got type='+typeof e)}validateMulInput(e,t){if(this.assertPoint(e),!xu(t,Ko,this.Point.Fn.ORDER))throw new Error("invalid scalar")}runCT(e,t,n,s){let o=Au(e);return o===
1?this.fixedWindowCT(e,t,n):this.wnafCachedCT(this.getWnafPrecomputes(o,e,n,s),t)}mulCT(e,t,n){return this.validateMulInput(e,t),this.runCT(e,t,this.bits,n)}mulCTBlinded(e,t,n){if(this.validateMulInput(
e,t),this.randomBytes===void 0)throw new Error("randomBytes is required for scalar blinding");let s=this.Point.Fn.BITS+Lp,o=this.randomBytes(Eu);if(!Do(o)||o.length!==Eu)throw new Error("randomBytes r\
eturned invalid byte array");o[0]=o[0]&63|128;let i=t+Ba(o)*this.Point.Fn.ORDER;return this.runCT(e,i,s,n)}fixedWindowCT(e,t,n){let s=Cb,o=1<<s,i=bp(s),a=new Array(o);a[0]=this.ZERO;for(let f=1;f<o;f++)
a[f]=a[f-1].add(e);let c=Math.ceil(n/s),l=this.ZERO;for(let f=c-1;f>=0;f--){if(f!==c-1)for(let h=0;h<s;h++)l=l.double();let u=Number(t>>BigInt(f*s)&i),d=a[0];for(let h=1;h<o;h++)d=h===u?a[h]:d;l=l.add(
d)}return{p:l,f:l}}shouldBlind(e,t){return this.randomBytes===void 0?!1:t===Ko?!0:e!==this.BASE?!1:(this.baseCanBeBlinded===void 0&&(this.baseCanBeBlinded=this.mulUnsafe(this.BASE,this.Point.Fn.ORDER).
is0()),this.baseCanBeBlinded)}mulSecret(e,t,n,s){return this.shouldBlind(e,n)?this.mulCTBlinded(e,t,s):this.mulCT(e,t,s)}mulUnsafe(e,t,n){if(this.assertPoint(e),!kn(t))throw new Error("invalid scalar");
let s=Au(e);if(s===1||t>=this.Point.Fn.ORDER)return qb(this.Point,[e],[t],!0);let o=this.getWnafPrecomputes(s,e,this.bits,n);return this.wnafCachedCT(o,t).p}setWindowSize(e,t){this.assertPoint(e),_b(t,
this.bits);let n=Math.ceil((this.bits+Lp)/t)+1;Bb(n*2**(t-1),this.Point.Fp.BYTES),Np.set(e,t),this.wnafPrecomputes.delete(e)}hasWindowSize(e){return Au(e)!==1}};function qb(r,e,t,n=!1){if($o(r),Bp(e,r),
ir(n,"allowOversized"),Hb(t,r.Fn,n?r.Fn.ORDER**Ib:void 0),e.length!==t.length)throw new Error("arrays of points and scalars must have equal length");let s=e.map(i=>Pb(i,4)),o=t.map(i=>Ub(i,4));return Fb(
r.ZERO,s,o)}function Cp(r,e,t){if(e){if(e.ORDER!==r)throw new Error("Field.ORDER must match order: Fp == p, Fn == n");return $s(e),e}else return Ua(r,{isLE:t})}function Hp(r,e,t={},n){if(r!=="weierstrass"&&r!=="e\
dwards")throw new Error('expected curve type "weierstrass" or "edwards"');if(n===void 0&&(n=r==="edwards"),!e||typeof e!="object")throw new Error(`expected valid ${r} CURVE object`);ar(t);let s=r==="w\
eierstrass"?"b":"d",o={};for(let c of["p","n","h","Gx","Gy","a",s]){let l=Ue(e,c);l!==void 0&&(o[c]=l)}for(let c of["p","n","h"]){let l=o[c];if(!(kn(l)&&l!==Ou))throw new Error(`CURVE.${c} must be pos\
itive bigint`)}let i=Cp(o.p,Ue(t,"Fp"),n),a=Cp(o.n,Ue(t,"Fn"),n);for(let c of["Gx","Gy","a",s])if(!i.isValid(o[c]))throw new Error(`CURVE.${c} must be valid field element of CURVE.Fp`);return e=Object.
freeze({...e,...o}),{CURVE:e,Fp:i,Fn:a}}function Fa(r,e){return function(n){let s=r(n);return{secretKey:s,publicKey:e(s)}}}var qa=BigInt(0),Wo=BigInt(1),ja=BigInt(2),jb=BigInt(4),Pp=BigInt(8);function Kb(r,e,t,n){let s=r.sqr(t),o=r.sqr(n),i=r.add(r.mul(e.a,s),o),a=r.add(r.ONE,r.mul(e.d,r.mul(s,o)));return r.eql(i,a)}function Up(r,e={}){
ar(e,{},{FpFnLE:"boolean"},"extraOpts");let t=e,n=Hp("edwards",r,t,Ue(t,"FpFnLE")),{Fp:s,Fn:o}=n,i=n.CURVE,{h:a}=i;if(jo(s,i.a)!==1)throw new Error("edwards: CURVE.a must be a square in Fp for complet\
e addition formulas");if(jo(s,i.d)!==-1)throw new Error("edwards: CURVE.d must be a non-square in Fp for complete addition formulas");ar(t,{},{uvRatio:"function",randomBytes:"function"});let c=Ue(t,"r\
andomBytes")??Fo,l=Ue(t,"uvRatio"),f=ja<<BigInt(s.BYTES*8)-Wo;if(!s.isLE)throw new RangeError("edwards: Fp must be little-endian");if(s.ORDER>=f>>Wo)throw new RangeError("edwards: Fp needs a spare top\
 bit for the sign of x, use wider Fp");function u(v){if(!s.isOdd)throw new Error("Field does not have .isOdd()");return s.isOdd(v)}let d=l===void 0?(v,k)=>{try{return{isValid:!0,value:s.sqrt(s.div(v,k))}}catch{
return{isValid:!1,value:qa}}}:l;if(!Kb(s,i,i.Gx,i.Gy))throw new Error("bad curve params: generator point");let h=s.eql(i.a,s.neg(s.ONE))?v=>s.neg(v):s.eql(i.a,s.ONE)?v=>v:v=>s.mul(i.a,v);function p(v,k,M=!1){
let T=M?Wo:qa;return zn("coordinate "+v,k,T,s.ORDER),k}function m(v){if(!(v instanceof g))throw new Error("EdwardsPoint expected")}class g{static BASE=new g(i.Gx,i.Gy,s.ONE,s.mul(i.Gx,i.Gy));static ZERO=new g(
s.ZERO,s.ONE,s.ONE,s.ZERO);static Fp=s;static Fn=o;X;Y;Z;T;constructor(k,M,T,I){this.X=p("x",k),this.Y=p("y",M),this.Z=p("z",T,!0),this.T=p("t",I),Object.freeze(this)}static CURVE(){return i}static fromAffine(k){
if(k instanceof g)throw new Error("extended point not allowed");let{x:M,y:T}=k||{};return p("x",M),p("y",T),new g(M,T,s.ONE,s.mul(M,T))}static fromBytes(k,M=!1){let T=s.BYTES,{a:I,d:L}=i;k=wr(lt(k,T,"\
point")),ir(M,"zip215");let q=wr(k),D=k[T-1];q[T-1]=D&-129;let F=Vr(q),Q=M?f:s.ORDER;zn("point.y",F,qa,Q);let j=s.sqr(F),G=s.sub(j,s.ONE),V=s.sub(s.mulN(L,j),I),{isValid:A,value:P}=d(G,V);if(!A)throw new RangeError(
"bad point: invalid y coordinate");let K=u(P),Z=(D&128)!==0;if(!M&&s.is0(P)&&Z)throw new RangeError("bad point: x=0 and x_0=1");return Z!==K&&(P=s.neg(P)),g.fromAffine({x:P,y:M?s.create(F):F})}static fromHex(k,M=!1){
return g.fromBytes(yp(k),M)}get x(){return this.toAffine().x}get y(){return this.toAffine().y}precompute(k=6,M=!0){return ir(M,"isLazy"),w.setWindowSize(this,k),M||this.multiply(ja),this}assertValidity(){
let k=this,{a:M,d:T}=i;if(k.is0())throw new RangeError("bad point: ZERO");let{X:I,Y:L,Z:q,T:D}=k,F=s.sqr(I),Q=s.sqr(L),j=s.sqr(q),G=s.sqr(j),V=s.mul(F,M),A=s.mul(s.add(V,Q),j),P=s.add(G,s.mul(T,s.mul(
F,Q)));if(!s.eql(A,P))throw new RangeError("bad point: equation left != right (1)");let K=s.mul(I,L),Z=s.mul(q,D);if(!s.eql(K,Z))throw new RangeError("bad point: equation left != right (2)")}equals(k){
m(k);let{X:M,Y:T,Z:I}=this,{X:L,Y:q,Z:D}=k,F=s.mul(M,D),Q=s.mul(L,I),j=s.mul(T,D),G=s.mul(q,I);return s.eql(F,Q)&&s.eql(j,G)}is0(){return this.equals(g.ZERO)}negate(){return new g(s.neg(this.X),this.Y,
this.Z,s.neg(this.T))}double(){let{X:k,Y:M,Z:T}=this,I=s.sqr(k),L=s.sqr(M),q=s.mul(s.sqr(T),ja),D=h(I),F=s.addN(k,M),Q=s.sub(s.subN(s.sqr(F),I),L),j=s.addN(D,L),G=s.subN(j,q),V=s.subN(D,L),A=s.mul(Q,G),
P=s.mul(j,V),K=s.mul(Q,V),Z=s.mul(G,j);return new g(A,P,Z,K)}add(k){m(k);let{d:M}=i,{X:T,Y:I,Z:L,T:q}=this,{X:D,Y:F,Z:Q,T:j}=k,G=s.mul(T,D),V=s.mul(I,F),A=s.mul(s.mulN(q,M),j),P=s.mul(L,Q),K=s.sub(s.subN(
s.mulN(s.addN(T,I),s.addN(D,F)),G),V),Z=s.subN(P,A),oe=s.addN(P,A),ae=s.sub(V,h(G)),ne=s.mul(K,Z),ve=s.mul(oe,ae),He=s.mul(K,ae),Ce=s.mul(Z,oe);return new g(ne,ve,Ce,He)}subtract(k){return m(k),this.add(
k.negate())}multiply(k){if(!o.isValidNot0(k))throw new RangeError("invalid scalar: expected 1 <= sc < curve.n");let{p:M,f:T}=w.mulSecret(this,k,a,y);return y([M,T])[0]}multiplyUnsafe(k){if(!o.isValid(
k))throw new RangeError("invalid scalar: expected 0 <= sc < curve.n");return k===qa?g.ZERO:this.is0()||k===Wo?this:w.mulUnsafe(this,k,y)}isSmallOrder(){return this.clearCofactor().is0()}isTorsionFree(){
return w.mulUnsafe(this,i.n).is0()}toAffine(k){let M=this,T=k;if(T!=null&&typeof T!="bigint")throw new TypeError('"invertedZ" expected bigint, got type='+typeof T);let{X:I,Y:L,Z:q}=M,D=M.is0();T==null&&
(T=D?s.create(Pp):s.inv(q));let F=s.mul(I,T),Q=s.mul(L,T),j=s.mul(q,T);if(D)return{x:s.ZERO,y:s.ONE};if(!s.eql(j,s.ONE))throw new Error("invZ was invalid");return{x:F,y:Q}}clearCofactor(){return a===Wo?
this:a===ja?this.double():a===jb?this.double().double():a===Pp?this.double().double().double():this.multiplyUnsafe(a)}toBytes(){let{x:k,y:M}=this.toAffine(),T=s.toBytes(M);return T[T.length-1]|=u(k)?128:
0,T}toHex(){return wp(this.toBytes())}toString(){return`<Point ${this.is0()?"ZERO":this.toHex()}>`}}let y=v=>_p(g,v),w=new Da(g,c);return w.bits>=6&&g.BASE.precompute(6),Object.freeze(g.prototype),Object.
freeze(g),g}function Dp(r,e,t={}){if($o(r),typeof e!="function")throw new Error('"hash" function param is required');let n=e,s=t;ar(s,{},{adjustScalarBytes:"function",randomBytes:"function",domain:"function",prehash:"\
function",zip215:"boolean",mapToCurve:"function",toMontgomery:"function",toMontgomerySecret:"function"});let o=Ue(s,"prehash"),{BASE:i,Fp:a,Fn:c}=r;if(!c.isLE)throw new RangeError("eddsa: Fn must be l\
ittle-endian");let l=n.outputLen,f=2*a.BYTES;if(l!==void 0&&(qo(l,"hash.outputLen"),l!==f))throw new Error(`hash.outputLen must be ${f}, got ${l}`);let u=Ue(s,"randomBytes")??Fo,d=Ue(s,"toMontgomery"),
h=Ue(s,"toMontgomerySecret"),p=Ue(s,"adjustScalarBytes"),m=p===void 0?A=>A:p,g=Ue(s,"domain"),y=g===void 0?(A,P,K)=>{if(ir(K,"phflag"),P.length||K)throw new Error("Contexts/pre-hash are not supported");
return A}:g;function w(A){return c.create(Vr(A))}function v(A){let P=F.secretKey;lt(A,F.secretKey,"secretKey");let K=lt(n(A),2*P,"hashedSecretKey"),Z=m(K.slice(0,P)),oe=K.slice(P,2*P),ae=w(Z);return{head:Z,
prefix:oe,scalar:ae}}function k(A){let{head:P,prefix:K,scalar:Z}=v(A),oe=i.multiply(Z),ae=oe.toBytes();return{head:P,prefix:K,scalar:Z,point:oe,pointBytes:ae}}function M(A){return k(A).pointBytes}function T(A=Uint8Array.
of(),...P){let K=wu(...P);return w(n(y(K,lt(A,void 0,"context"),!!o)))}function I(A,P,K={}){ar(K,{},{},"options"),A=wr(lt(A,void 0,"message"));let Z=Ue(K,"context");Z!==void 0&&(Z=wr(lt(Z,void 0,"cont\
ext"))),o&&(A=o(A));let{prefix:oe,scalar:ae,pointBytes:ne}=k(P),ve=T(Z,oe,A),He=i.multiply(ve).toBytes(),Ce=T(Z,He,ne,A),qe=c.create(ve+Ce*ae);if(!c.isValid(qe))throw new Error("sign failed: invalid s");
let Qe=wu(He,c.toBytes(qe));return lt(Qe,F.signature,"result")}let L={zip215:Ue(s,"zip215")};function q(A,P,K,Z=L){ar(Z);let oe=Ue(Z,"context"),ae=Ue(Z,"zip215"),ne=ae===void 0?!!L.zip215:ae,ve=F.signature;
A=wr(lt(A,ve,"signature")),P=lt(P,void 0,"message"),K=wr(lt(K,F.publicKey,"publicKey")),ne!==void 0&&ir(ne,"zip215"),y(Uint8Array.of(),oe===void 0?Uint8Array.of():lt(oe,void 0,"context"),!!o),o&&(P=o(
P));let He=ve/2,Ce=A.subarray(0,He),qe=Vr(A.subarray(He,ve)),Qe,dt,ct;try{Qe=r.fromBytes(K,ne),dt=r.fromBytes(Ce,ne),ct=i.multiplyUnsafe(qe)}catch{return!1}if(!ne&&Qe.isSmallOrder())return!1;let Kt=T(
oe,Ce,K,P);return dt.add(Qe.multiplyUnsafe(Kt)).subtract(ct).clearCofactor().is0()}let D=a.BYTES,F={secretKey:D,publicKey:D,signature:2*D,seed:D};function Q(A){return A=A===void 0?u(F.seed):A,lt(A,F.seed,
"seed")}function j(A){return Do(A)&&A.length===F.secretKey}function G(A,P){P!==void 0&&ir(P,"zip215");try{return!!r.fromBytes(A,P===void 0?L.zip215:P)}catch{return!1}}let V={getExtendedPublicKey:k,randomSecretKey:Q,
isValidSecretKey:j,isValidPublicKey:G,toMontgomery(A){if(d===void 0)throw new Error("Montgomery conversion is not supported for this curve");return d(r.fromBytes(A))},toMontgomerySecret(A){if(h===void 0)
throw new Error("Montgomery conversion is not supported for this curve");return h(A)}};return Object.freeze(F),Object.freeze(V),Object.freeze({keygen:Fa(Q,M),getPublicKey:M,sign:I,verify:q,utils:V,Point:r,
lengths:F})}var Yn=BigInt(0),lr=BigInt(1),Ka=BigInt(2);function Fp(r,e){return r+e-(e>>lr<<lr)}function $b(r){let e=BigInt(6)*r;return(t,n,s)=>{let o=n+s,a=((e+s-n)*t+n)%r;return{x_2:a,x_3:o-a}}}function Wb(r){ar(r,{P:"bigint",type:"string",adjustScalarBytes:"function",powPminus2:"function"},{randomBytes:"function",scalarMultBase:"function"});let e=r;return Object.freeze({...e,P:e.P,type:e.type,
adjustScalarBytes:e.adjustScalarBytes,powPminus2:e.powPminus2,randomBytes:Ue(e,"randomBytes"),scalarMultBase:Ue(e,"scalarMultBase")})}function qp(r){let e=Wb(r),{P:t,type:n,adjustScalarBytes:s,powPminus2:o,
randomBytes:i}=e,a=e.scalarMultBase,c=n==="x25519";if(!c&&n!=="x448")throw new Error("invalid type");let l=i===void 0?Fo:i,f=c?255:448,u=$b(t),d=c?32:56,h=BigInt(c?9:5),p=BigInt(c?121665:39081),m=c?Ka**
BigInt(254):Ka**BigInt(447),g=c?BigInt(8)*(Ka**BigInt(251)-lr):BigInt(4)*(Ka**BigInt(445)-lr),y=m+g+lr,w=A=>je(A,t),v=k(h);function k(A){return Na(w(A),d)}function M(A){let P=wr(lt(A,d,"uCoordinate"));
return c&&(P[31]&=127),w(Vr(P))}function T(A){return Vr(s(wr(lt(A,d,"scalar"))))}let I=new Set(c?[Yn,lr,t-lr,BigInt("325606250916557431795983626356110631294008115727848805560023387167927233504"),BigInt(
"39382357235489614581723060781553021112529911719440698176882885853963445705823")]:[Yn,lr,t-lr]);function L(A,P){let K=M(P);if(I.has(K))throw new Error("invalid private or public key received");let Z=Q(
K,T(A));if(Z===Yn)throw new Error("invalid private or public key received");return k(Z)}function q(A){if(a===void 0)return L(A,v);let P=T(A);zn("scalar",P,m,y);let K=w(a(P));if(K===Yn)throw new Error(
"invalid private or public key received");return k(K)}let D=q,F=L;function Q(A,P){zn("u",A,Yn,t),zn("scalar",P,m,y);let K=P,Z=t+A,oe=lr,ae=Yn,ne=A,ve=lr,He=K^K>>lr;for(let Qe=BigInt(f-1);Qe>=Yn;Qe--){
let dt=Fp(t,He>>Qe);({x_2:oe,x_3:ne}=u(dt,oe,ne)),{x_2:ae,x_3:ve}=u(dt,ae,ve);let ct=oe+ae,Kt=w(ct*ct),jr=oe-ae,un=w(jr*jr),qn=Kt-un,Ms=ne+ve,Rs=ne-ve,Ts=w(Rs*ct),Ls=w(Ms*jr),Is=Ts+Ls,Cs=Ts-Ls;ne=w(Is*
Is),ve=w(Z*w(Cs*Cs)),oe=w(Kt*un),ae=w(qn*(Kt+w(p*qn)))}let Ce=Fp(t,K);({x_2:oe,x_3:ne}=u(Ce,oe,ne)),{x_2:ae,x_3:ve}=u(Ce,ae,ve);let qe=o(ae);return w(oe*qe)}let j={secretKey:d,publicKey:d,seed:d},G=A=>(A=
A===void 0?l(d):A,lt(A,j.seed,"seed"),A),V={randomSecretKey:G};return Object.freeze(j),Object.freeze(V),Object.freeze({keygen:Fa(G,D),getSharedSecret:F,getPublicKey:D,scalarMult:L,scalarMultBase:q,utils:V,
GuBytes:v.slice(),lengths:j})}var jp=BigInt(0),Mu=BigInt(1),Kp=BigInt(2),Gb=BigInt(3),Vb=BigInt(5),zb=BigInt(8),$a=BigInt("0x7fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffed"),Xb={p:$a,n:BigInt("0x10000000000000000\
00000000000000014def9dea2f79cd65812631a5cf5d3ed"),h:zb,a:BigInt("0x7fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffec"),d:BigInt("0x52036cee2b6ffe738cc740797779e89800700a4d4141d8ab75eb4d\
ca135978a3"),Gx:BigInt("0x216936d3cd6e53fec0a4e231fdd6dc5c692cc7609525a7b2c9562d608f25d51a"),Gy:BigInt("0x6666666666666666666666666666666666666666666666666666666666666658")};function Gp(r){let e=BigInt(
10),t=BigInt(20),n=BigInt(40),s=BigInt(80),o=$a,a=r*r%o*r%o,c=cr(a,Kp,o)*a%o,l=cr(c,Mu,o)*r%o,f=cr(l,Vb,o)*l%o,u=cr(f,e,o)*f%o,d=cr(u,t,o)*u%o,h=cr(d,n,o)*d%o,p=cr(h,s,o)*h%o,m=cr(p,s,o)*h%o,g=cr(m,e,
o)*f%o;return{pow_p_5_8:cr(g,Kp,o)*r%o,b2:a}}function Ru(r){return r[0]&=248,r[31]&=127,r[31]|=64,r}var $p=BigInt("19681161376707505956807079304988542015446066515923890162744021073123829784752");function Yb(r,e){
let t=$a,n=je(e*e*e,t),s=je(n*n*e,t),o=Gp(r*s).pow_p_5_8,i=je(r*n*o,t),a=je(e*i*i,t),c=i,l=je(i*$p,t),f=a===r,u=a===je(-r,t),d=a===je(-r*$p,t);return f&&(i=c),(u||d)&&(i=l),Tp(i,t)&&(i=je(-i,t)),{isValid:f||
u,value:i}}var Go=Up(Xb,{uvRatio:Yb}),Wp=Go.Fp;function Jb(r){let{y:e}=r;return Wp.toBytes(Wp.div(Mu+e,Mu-e))}function Zb(r){let e=Go.Fp.BYTES;return nr(r,e),Ru(jf(r.subarray(0,e))).slice(0,e)}function Qb(r){return Dp(Go,jf,Object.assign({adjustScalarBytes:Ru,toMontgomery:Jb,toMontgomerySecret:Zb,zip215:!0},r))}var Jn=Qb({});var Vp=(()=>{let r=$a,e=t=>{let{pow_p_5_8:n,b2:s}=Gp(t);return je(cr(n,Gb,r)*s,r)};return qp({P:r,type:"x25519",powPminus2:e,adjustScalarBytes:Ru,scalarMultBase:t=>{let n=je(t,Go.Fn.ORDER);if(n===jp)return jp;
let s=Go.BASE.multiply(n);return je((s.Z+s.Y)*e(je(s.Z-s.Y,r)),r)}})})();var zp=Object.freeze(["0100000000000000000000000000000000000000000000000000000000000000","c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a","0000000000000000000000000000000000000000000\
000000000000000000080","26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05","ecffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f","26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3\
c63339b13802886d53fc85","0000000000000000000000000000000000000000000000000000000000000000","c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac03fa"]);var ev=kr("guildhall\0"),tv=We("302e020100300506032b657004220420");function Xp(r){return`${r.slice(0,62)}${Number.parseInt(r.slice(62),16)&127}`.toLowerCase()}var rv=new Set([...zp,`ed${"ff".repeat(31)}`,
`ee${"ff".repeat(31)}`].map(Xp));function Yp(r){return rv.has(Xp(r))}function Tu(r){return $t(ev,We(r))}function Et(r){return et(_s(r))}var Mt=class{#e;#t;public;constructor(e=Et(32)){this.#e=We(e.trim());
let t=$t(tv,nr(this.#e,32));this.#t=Ds?.createPrivateKey({key:t,format:"der",type:"pkcs8"});let n=this.#t?.export({format:"jwk"}).x;this.public=et(n?Buffer.from(n,"base64url"):Jn.getPublicKey(this.#e))}exportSeed(){
return et(this.#e)}sign(e){let t=Tu(e);return et((this.#t&&Ds?.sign(null,t,this.#t))??Jn.sign(t,this.#e))}signed(e,t){return{value:t,signature:this.sign(e(t))}}};function Nt(r,e,t){if(Yp(r))return!1;let[
n,s,o]=[We(r),Tu(e),We(t)];try{let i=()=>({kty:"OKP",crv:"Ed25519",x:Buffer.from(n).toString("base64url")});return Ds?.verify(null,s,{key:i(),format:"jwk"},o)?!0:Jn.verify(o,s,n,{zip215:!0})}catch{return!1}}
async function Wa(r){let e=new Map,t=async([s,o,i])=>{let{subtle:a}=globalThis.crypto;e.has(s)||e.set(s,a.importKey("raw",We(s),"Ed25519",!1,["verify"]));let c=await e.get(s);return!Yp(s)&&a.verify("E\
d25519",c,We(i),Tu(o))},n=await Promise.all(r.map(s=>t(s).catch(()=>!1)));return r.every((s,o)=>n[o]||Nt(...s))}function Rt(r,e,{value:t,signature:n}){return Nt(r,e(t),n)}var Lu=200,nv=2048,Ga=20,Vo=O({stream:dn(8),next:_,time:C});function zr(...r){let e=r.flat().sort((n,s)=>Number(n.next-s.next)||n.time-s.time);return[...new Map(e.map(n=>[n.stream,n])).values()].sort(
(n,s)=>s.time-n.time||(n.stream<s.stream?-1:1)).slice(0,nv)}function Zn(r){return r.slice(0,16)}function Iu(r,e){let t=zr(e,r).slice(0,Lu);return t.every(n=>r.includes(n))?null:t}function Jp(r){let e=new Uint8Array(
Lu*Ga);for(let[t,n]of r.entries())e.set(se(Vo,n),t*Ga);return e}function Zp(r){return Array.from({length:Lu},(t,n)=>Ie(Vo,r.subarray(n*Ga,(n+1)*Ga))).filter(({next:t})=>t>0n)}function Qp(r){return r instanceof Uint8Array||ArrayBuffer.isView(r)&&r.constructor.name==="Uint8Array"&&"BYTES_PER_ELEMENT"in r&&r.BYTES_PER_ELEMENT===1}var Va=r=>r?`"${r}" `:"";function Ws(r,e=""){if(typeof r!="number")throw new TypeError(Va(e)+"expected number, got "+typeof r);if(!Number.isSafeInteger(r)||r<0)throw new RangeError(Va(e)+"expected integer >= 0, got "+r);return r}function em(r,e=""){if(typeof r!="boolean")throw new TypeError(Va(e)+"expected boolean, got type="+typeof r);return r}function zo(r,e,t=""){if(Qp(r)&&(e===void 0||r.length===e))return r;e!==void 0&&Ws(
e,"length");let n=Qp(r),s=e!==void 0?` of length ${e}`:"",o=n?`length=${r.length}`:`type=${typeof r}`,i=Va(t)+"expected Uint8Array"+s+", got "+o;throw n?new RangeError(i):new TypeError(i)}function Cu(r,e=!0){if(e!==!0&&e!==!1)throw new TypeError('"checkFinished" expected boolean, got type='+typeof e);if(r.destroyed)throw new Error("hash was destroyed");if(e&&r.finished)throw new Error(
"digest() was already called")}function tm(r,e){zo(r,void 0,"output");let t=e.outputLen;if(!(r.length>=t))throw new RangeError('"output" expected length >= '+t)}function _u(r){return new DataView(r.buffer,r.byteOffset,r.byteLength)}function rm(r,e,t,n=!1){let s=Uint8Array.prototype,o=Object.getPrototypeOf,i=ArrayBuffer.isView,a=Object.prototype.hasOwnProperty,c=Object.getOwnPropertyDescriptor(o(s),Symbol.toStringTag).get;return Object.
freeze(Object.assign((f,u)=>n&&u!==void 0||!i(f)||o(f)!==s||c.call(f)!=="Uint8Array"||a.call(f,"length")||a.call(f,"buffer")||a.call(f,"byteOffset")||a.call(f,"byteLength")||f.length>e?r(f,u):t(f,f.length),
r))}function sv(r,e,t){let n=e(void 0);return r.outputLen=n.outputLen,r.blockLen=n.blockLen,r.canXOF=n.canXOF,r.create=s=>e(s),t&&Object.assign(r,t),Object.freeze(r)}function nm(r,e){return sv((n,s)=>{
let o=r(s);try{return o.update(n).digest()}catch(i){throw o.destroy(),i}},r,e)}var sm=r=>({oid:Uint8Array.from([6,9,96,134,72,1,101,3,4,2,r])});var ov=r=>r/2**32|0,iv=r=>r>>>0;function om(r,e,t,n){let s=ov(t),o=iv(t);r.setUint32(e,n?o:s,n),r.setUint32(e+4,n?s:o,n)}var za=class{blockLen;outputLen;canXOF=!1;padOffset;isLE;buffer;view;finished=!1;length=0;pos=0;destroyed=!1;constructor(e,t,n,s){Ws(e,"blockLen"),Ws(t,"outputLen"),Ws(n,"padOffset"),em(s,"isLE"),this.
blockLen=e,this.outputLen=t,this.padOffset=n,this.isLE=s,this.buffer=new Uint8Array(e),this.view=_u(this.buffer)}update(e){Cu(this),zo(e);let{view:t,buffer:n,blockLen:s}=this,o=e.length,i=!1;for(let a=0;a<
o;){let c=Math.min(s-this.pos,o-a);if(c===s){if(o-a<2*s&&e.byteLength-a>=s){n.set(o===s?e:e.subarray(a,a+s)),this.process(t,0),n.fill(0),a+=s,i=!0;continue}let l=_u(e);for(;s<=o-a;a+=s)this.process(l,
a);i=!0;continue}n.set(a===0&&c===o?e:e.subarray(a,a+c),this.pos),this.pos+=c,a+=c,this.pos===s&&(this.process(t,0),this.pos=0,i=!0)}return this.length+=e.length,i&&this.roundClean(),this}digestInto(e){
Cu(this),tm(e,this),this.finished=!0;let{buffer:t,view:n,blockLen:s,isLE:o}=this,{pos:i}=this;t[i++]=128,t.fill(0,i),this.padOffset>s-i&&(this.process(n,0),t.fill(0)),om(n,s-8,this.length*8,o),this.process(
n,0),this.roundClean();let a=this.outputLen,c=a/4,l=this.get();if(a%4||c>l.length)throw new Error("invalid outputLen");for(let f=0,u=0;f<c;f++,u+=4){let d=l[f];o?(e[u]=d,e[u+1]=d>>>8,e[u+2]=d>>>16,e[u+
3]=d>>>24):(e[u]=d>>>24,e[u+1]=d>>>16,e[u+2]=d>>>8,e[u+3]=d)}}digest(){let{buffer:e,outputLen:t}=this;this.digestInto(e);let n=e.slice(0,t);return this.destroy(),n}_cloneIntoMeta(e){let{buffer:t,length:n,
finished:s,destroyed:o,pos:i}=this;return e.destroyed=o,e.finished=s,e.length=n,e.pos=i,i&&e.buffer.set(t),e}clone(){return this._cloneInto()}};function Bu(r,e,t){let n=0;for(let s=2,o=0;o<r.length;s++){
let i=2;for(;s%i;)i++;if(i===s){let a=e(s)%1*4294967296|0;r[o++]=a,n=(n<<5)-n+a|0}}if(n!==t)throw new Error("invalid SHA2 constants");return r}var Nu=Bu(new Uint32Array(8),Math.sqrt,-1516613119);var im=Bu(new Int32Array(64),Math.cbrt,-366505483),Xa=new Int32Array(new ArrayBuffer(64)),Hu=!1;function av(r,e,t){r[e]=t>>>24,r[e+1]=t>>>16,r[e+2]=t>>>8,r[e+3]=t}var cv=new Int32Array(8);function am(r,e){
let t=r[0],n=r[1],s=r[2],o=r[3],i=r[4],a=r[5],c=r[6],l=r[7],f=0,u=0;for(let d=0;d<64;d+=2){let h=d&15,p=e[h];if(d>=16){let y=e[h+1&15],w=e[h+14&15];p=(p+((y>>>7|y<<25)^(y>>>18|y<<14)^y>>>3)|0)+(e[h+9&
15]+((w>>>17|w<<15)^(w>>>19|w<<13)^w>>>10)|0)|0,e[h]=p}f=((l+im[d]|0)+p|0)+(c^i&(a^c))|0,f=f+((i>>>6|i<<26)^(i>>>11|i<<21)^(i>>>25|i<<7))|0,u=((t>>>2|t<<30)^(t>>>13|t<<19)^(t>>>22|t<<10))+(t&n^s&(t^n))|
0,l=c,c=a,a=i,i=o+f|0,o=s,s=n,n=t,t=f+u|0;let m=d+1&15,g=e[m];if(d>=16){let y=e[m+1&15],w=e[m+14&15];g=(g+((y>>>7|y<<25)^(y>>>18|y<<14)^y>>>3)|0)+(e[m+9&15]+((w>>>17|w<<15)^(w>>>19|w<<13)^w>>>10)|0)|0,
e[m]=g}f=((l+im[d+1]|0)+g|0)+(c^i&(a^c))|0,f=f+((i>>>6|i<<26)^(i>>>11|i<<21)^(i>>>25|i<<7))|0,u=((t>>>2|t<<30)^(t>>>13|t<<19)^(t>>>22|t<<10))+(t&n^s&(t^n))|0,l=c,c=a,a=i,i=o+f|0,o=s,s=n,n=t,t=f+u|0}r[0]=
t+r[0]|0,r[1]=n+r[1]|0,r[2]=s+r[2]|0,r[3]=o+r[3]|0,r[4]=i+r[4]|0,r[5]=a+r[5]|0,r[6]=c+r[6]|0,r[7]=l+r[7]|0}function lv(r,e,t,n,s,o){o.set(t);for(let a=0;;a+=64){let c=Math.min(64,Math.max(0,e-a)),l=0;
for(;l+4<=c;l+=4){let h=a+l;s[l>>>2]=r[h]<<24|r[h+1]<<16|r[h+2]<<8|r[h+3]}for(let h=l>>>2;h<16;h++)s[h]=0;let f=0,u=24;for(;l<c;l++,u-=8)f|=r[a+l]<<u;e>=a&&c<64&&(s[l>>>2]=f|128<<u);let d=e-a<56;if(d&&
(s[15]=e*8),am(o,s),d)break}let i=new Uint8Array(n);for(let a=0;a<n;a+=4)av(i,a,o[a>>>2]);return i}function fv(r,e,t,n){let s=!Hu,o=s?Xa:new Int32Array(16),i=s?cv:new Int32Array(8);s&&(Hu=!0);try{return lv(
r,e,t,n,o,i)}finally{for(let a=0;a<16;a++)o[a]=0;for(let a=0;a<8;a++)i[a]=0;s&&(Hu=!1)}}function uv(r,e){let t=r.outputLen;return rm(r,119,(n,s)=>fv(n,s,e,t))}var Pu=class extends za{S;constructor(e,t){
super(64,e,8,!1);let n=new Int32Array(8);n.set(t),this.S=n}get(){return this.S}_cloneInto(e){return(e||=new this.constructor).S.set(this.S),this._cloneIntoMeta(e)}process(e,t){for(let n=0;n<16;n++,t+=
4)Xa[n]=e.getInt32(t,!1);am(this.S,Xa)}roundClean(){for(let e=0;e<16;e++)Xa[e]=0}destroy(){this.destroyed=!0,this.buffer.fill(0);for(let e=0;e<8;e++)this.S[e]=0}},Uu=class extends Pu{constructor(){super(
32,Nu)}};var cm=uv(nm(()=>new Uu,sm(1)),Nu);var dv=r=>r[0]==="\u3042\u3044\u3053\u304F\u3057\u3093";function lm(r){for(let e=0;e<r.length;e++){let t=r.charCodeAt(e);if(t>=55296&&t<=56319){if(e+1>=r.length)return!1;let n=r.charCodeAt(++e);if(n<56320||
n>57343)return!1}else if(t>=56320&&t<=57343)return!1}return!0}function hv(r){if(typeof r!="string")throw new TypeError("invalid mnemonic type: "+typeof r);if(!lm(r))throw new TypeError("expected well-\
formed Unicode string");return r.normalize("NFKD")}function pv(r){let e=hv(r),t=e.split(" ");if(![12,15,18,21,24].includes(t.length))throw new Error("Invalid mnemonic");return{nfkd:e,words:t}}function fm(r){
if(zo(r),![16,20,24,28,32].includes(r.length))throw new RangeError("invalid entropy length")}var um=r=>{let e=8-r.length/4;return cm(r)[0]>>e<<e};function dm(r){if(!Array.isArray(r)||r.length!==2048||typeof r[0]!="string")throw new TypeError("Wordlist: expected array of 2048 strings");r.forEach(
e=>{if(typeof e!="string")throw new TypeError("wordlist: non-string element: "+e);if(!lm(e))throw new TypeError("wordlist: expected well-formed Unicode string")})}function mv(r,e){dm(e);let t=new Uint8Array(
r.length+1);t.set(r),t[r.length]=um(r);let n=[],s=0,o=0;for(let i of t)s=s<<8|i,o+=8,o>=11&&(o-=11,n.push(e[s>>>o&2047]),s&=(1<<o)-1);return n}function gv(r,e){dm(e);let t=r.length/3*4,n=new Uint8Array(
t+1),s=0,o=0,i=0;for(let c of r){let l=e.indexOf(c);if(l===-1)throw new Error("Unknown word: "+c);for(s=s<<11|l,o+=11;o>=8;)o-=8,n[i++]=s>>>o&255;s&=(1<<o)-1}o>0&&(n[i]=s<<8-o);let a=n.subarray(0,t);if(n[t]!==
um(a))throw new Error("Invalid checksum");return Uint8Array.from(a)}function Du(r,e){let{words:t}=pv(r),n=gv(t,e);return fm(n),n}function hm(r,e){return fm(r),mv(r,e).join(dv(e)?"\u3000":" ")}function pm(r,e){
try{Du(r,e)}catch{return!1}return!0}var Xo=Object.freeze(`abandon
ability
able
about
above
absent
absorb
abstract
absurd
abuse
access
accident
account
accuse
achieve
acid
acoustic
acquire
across
act
action
actor
actress
actual
adapt
add
addict
address
adjust
admit
adult
advance
advice
aerobic
affair
afford
afraid
again
age
agent
agree
ahead
aim
air
airport
aisle
alarm
album
alcohol
alert
alien
all
alley
allow
almost
alone
alpha
already
also
alter
always
amateur
amazing
among
amount
amused
analyst
anchor
ancient
anger
angle
angry
animal
ankle
announce
annual
another
answer
antenna
antique
anxiety
any
apart
apology
appear
apple
approve
april
arch
arctic
area
arena
argue
arm
armed
armor
army
around
arrange
arrest
arrive
arrow
art
artefact
artist
artwork
ask
aspect
assault
asset
assist
assume
asthma
athlete
atom
attack
attend
attitude
attract
auction
audit
august
aunt
author
auto
autumn
average
avocado
avoid
awake
aware
away
awesome
awful
awkward
axis
baby
bachelor
bacon
badge
bag
balance
balcony
ball
bamboo
banana
banner
bar
barely
bargain
barrel
base
basic
basket
battle
beach
bean
beauty
because
become
beef
before
begin
behave
behind
believe
below
belt
bench
benefit
best
betray
better
between
beyond
bicycle
bid
bike
bind
biology
bird
birth
bitter
black
blade
blame
blanket
blast
bleak
bless
blind
blood
blossom
blouse
blue
blur
blush
board
boat
body
boil
bomb
bone
bonus
book
boost
border
boring
borrow
boss
bottom
bounce
box
boy
bracket
brain
brand
brass
brave
bread
breeze
brick
bridge
brief
bright
bring
brisk
broccoli
broken
bronze
broom
brother
brown
brush
bubble
buddy
budget
buffalo
build
bulb
bulk
bullet
bundle
bunker
burden
burger
burst
bus
business
busy
butter
buyer
buzz
cabbage
cabin
cable
cactus
cage
cake
call
calm
camera
camp
can
canal
cancel
candy
cannon
canoe
canvas
canyon
capable
capital
captain
car
carbon
card
cargo
carpet
carry
cart
case
cash
casino
castle
casual
cat
catalog
catch
category
cattle
caught
cause
caution
cave
ceiling
celery
cement
census
century
cereal
certain
chair
chalk
champion
change
chaos
chapter
charge
chase
chat
cheap
check
cheese
chef
cherry
chest
chicken
chief
child
chimney
choice
choose
chronic
chuckle
chunk
churn
cigar
cinnamon
circle
citizen
city
civil
claim
clap
clarify
claw
clay
clean
clerk
clever
click
client
cliff
climb
clinic
clip
clock
clog
close
cloth
cloud
clown
club
clump
cluster
clutch
coach
coast
coconut
code
coffee
coil
coin
collect
color
column
combine
come
comfort
comic
common
company
concert
conduct
confirm
congress
connect
consider
control
convince
cook
cool
copper
copy
coral
core
corn
correct
cost
cotton
couch
country
couple
course
cousin
cover
coyote
crack
cradle
craft
cram
crane
crash
crater
crawl
crazy
cream
credit
creek
crew
cricket
crime
crisp
critic
crop
cross
crouch
crowd
crucial
cruel
cruise
crumble
crunch
crush
cry
crystal
cube
culture
cup
cupboard
curious
current
curtain
curve
cushion
custom
cute
cycle
dad
damage
damp
dance
danger
daring
dash
daughter
dawn
day
deal
debate
debris
decade
december
decide
decline
decorate
decrease
deer
defense
define
defy
degree
delay
deliver
demand
demise
denial
dentist
deny
depart
depend
deposit
depth
deputy
derive
describe
desert
design
desk
despair
destroy
detail
detect
develop
device
devote
diagram
dial
diamond
diary
dice
diesel
diet
differ
digital
dignity
dilemma
dinner
dinosaur
direct
dirt
disagree
discover
disease
dish
dismiss
disorder
display
distance
divert
divide
divorce
dizzy
doctor
document
dog
doll
dolphin
domain
donate
donkey
donor
door
dose
double
dove
draft
dragon
drama
drastic
draw
dream
dress
drift
drill
drink
drip
drive
drop
drum
dry
duck
dumb
dune
during
dust
dutch
duty
dwarf
dynamic
eager
eagle
early
earn
earth
easily
east
easy
echo
ecology
economy
edge
edit
educate
effort
egg
eight
either
elbow
elder
electric
elegant
element
elephant
elevator
elite
else
embark
embody
embrace
emerge
emotion
employ
empower
empty
enable
enact
end
endless
endorse
enemy
energy
enforce
engage
engine
enhance
enjoy
enlist
enough
enrich
enroll
ensure
enter
entire
entry
envelope
episode
equal
equip
era
erase
erode
erosion
error
erupt
escape
essay
essence
estate
eternal
ethics
evidence
evil
evoke
evolve
exact
example
excess
exchange
excite
exclude
excuse
execute
exercise
exhaust
exhibit
exile
exist
exit
exotic
expand
expect
expire
explain
expose
express
extend
extra
eye
eyebrow
fabric
face
faculty
fade
faint
faith
fall
false
fame
family
famous
fan
fancy
fantasy
farm
fashion
fat
fatal
father
fatigue
fault
favorite
feature
february
federal
fee
feed
feel
female
fence
festival
fetch
fever
few
fiber
fiction
field
figure
file
film
filter
final
find
fine
finger
finish
fire
firm
first
fiscal
fish
fit
fitness
fix
flag
flame
flash
flat
flavor
flee
flight
flip
float
flock
floor
flower
fluid
flush
fly
foam
focus
fog
foil
fold
follow
food
foot
force
forest
forget
fork
fortune
forum
forward
fossil
foster
found
fox
fragile
frame
frequent
fresh
friend
fringe
frog
front
frost
frown
frozen
fruit
fuel
fun
funny
furnace
fury
future
gadget
gain
galaxy
gallery
game
gap
garage
garbage
garden
garlic
garment
gas
gasp
gate
gather
gauge
gaze
general
genius
genre
gentle
genuine
gesture
ghost
giant
gift
giggle
ginger
giraffe
girl
give
glad
glance
glare
glass
glide
glimpse
globe
gloom
glory
glove
glow
glue
goat
goddess
gold
good
goose
gorilla
gospel
gossip
govern
gown
grab
grace
grain
grant
grape
grass
gravity
great
green
grid
grief
grit
grocery
group
grow
grunt
guard
guess
guide
guilt
guitar
gun
gym
habit
hair
half
hammer
hamster
hand
happy
harbor
hard
harsh
harvest
hat
have
hawk
hazard
head
health
heart
heavy
hedgehog
height
hello
helmet
help
hen
hero
hidden
high
hill
hint
hip
hire
history
hobby
hockey
hold
hole
holiday
hollow
home
honey
hood
hope
horn
horror
horse
hospital
host
hotel
hour
hover
hub
huge
human
humble
humor
hundred
hungry
hunt
hurdle
hurry
hurt
husband
hybrid
ice
icon
idea
identify
idle
ignore
ill
illegal
illness
image
imitate
immense
immune
impact
impose
improve
impulse
inch
include
income
increase
index
indicate
indoor
industry
infant
inflict
inform
inhale
inherit
initial
inject
injury
inmate
inner
innocent
input
inquiry
insane
insect
inside
inspire
install
intact
interest
into
invest
invite
involve
iron
island
isolate
issue
item
ivory
jacket
jaguar
jar
jazz
jealous
jeans
jelly
jewel
job
join
joke
journey
joy
judge
juice
jump
jungle
junior
junk
just
kangaroo
keen
keep
ketchup
key
kick
kid
kidney
kind
kingdom
kiss
kit
kitchen
kite
kitten
kiwi
knee
knife
knock
know
lab
label
labor
ladder
lady
lake
lamp
language
laptop
large
later
latin
laugh
laundry
lava
law
lawn
lawsuit
layer
lazy
leader
leaf
learn
leave
lecture
left
leg
legal
legend
leisure
lemon
lend
length
lens
leopard
lesson
letter
level
liar
liberty
library
license
life
lift
light
like
limb
limit
link
lion
liquid
list
little
live
lizard
load
loan
lobster
local
lock
logic
lonely
long
loop
lottery
loud
lounge
love
loyal
lucky
luggage
lumber
lunar
lunch
luxury
lyrics
machine
mad
magic
magnet
maid
mail
main
major
make
mammal
man
manage
mandate
mango
mansion
manual
maple
marble
march
margin
marine
market
marriage
mask
mass
master
match
material
math
matrix
matter
maximum
maze
meadow
mean
measure
meat
mechanic
medal
media
melody
melt
member
memory
mention
menu
mercy
merge
merit
merry
mesh
message
metal
method
middle
midnight
milk
million
mimic
mind
minimum
minor
minute
miracle
mirror
misery
miss
mistake
mix
mixed
mixture
mobile
model
modify
mom
moment
monitor
monkey
monster
month
moon
moral
more
morning
mosquito
mother
motion
motor
mountain
mouse
move
movie
much
muffin
mule
multiply
muscle
museum
mushroom
music
must
mutual
myself
mystery
myth
naive
name
napkin
narrow
nasty
nation
nature
near
neck
need
negative
neglect
neither
nephew
nerve
nest
net
network
neutral
never
news
next
nice
night
noble
noise
nominee
noodle
normal
north
nose
notable
note
nothing
notice
novel
now
nuclear
number
nurse
nut
oak
obey
object
oblige
obscure
observe
obtain
obvious
occur
ocean
october
odor
off
offer
office
often
oil
okay
old
olive
olympic
omit
once
one
onion
online
only
open
opera
opinion
oppose
option
orange
orbit
orchard
order
ordinary
organ
orient
original
orphan
ostrich
other
outdoor
outer
output
outside
oval
oven
over
own
owner
oxygen
oyster
ozone
pact
paddle
page
pair
palace
palm
panda
panel
panic
panther
paper
parade
parent
park
parrot
party
pass
patch
path
patient
patrol
pattern
pause
pave
payment
peace
peanut
pear
peasant
pelican
pen
penalty
pencil
people
pepper
perfect
permit
person
pet
phone
photo
phrase
physical
piano
picnic
picture
piece
pig
pigeon
pill
pilot
pink
pioneer
pipe
pistol
pitch
pizza
place
planet
plastic
plate
play
please
pledge
pluck
plug
plunge
poem
poet
point
polar
pole
police
pond
pony
pool
popular
portion
position
possible
post
potato
pottery
poverty
powder
power
practice
praise
predict
prefer
prepare
present
pretty
prevent
price
pride
primary
print
priority
prison
private
prize
problem
process
produce
profit
program
project
promote
proof
property
prosper
protect
proud
provide
public
pudding
pull
pulp
pulse
pumpkin
punch
pupil
puppy
purchase
purity
purpose
purse
push
put
puzzle
pyramid
quality
quantum
quarter
question
quick
quit
quiz
quote
rabbit
raccoon
race
rack
radar
radio
rail
rain
raise
rally
ramp
ranch
random
range
rapid
rare
rate
rather
raven
raw
razor
ready
real
reason
rebel
rebuild
recall
receive
recipe
record
recycle
reduce
reflect
reform
refuse
region
regret
regular
reject
relax
release
relief
rely
remain
remember
remind
remove
render
renew
rent
reopen
repair
repeat
replace
report
require
rescue
resemble
resist
resource
response
result
retire
retreat
return
reunion
reveal
review
reward
rhythm
rib
ribbon
rice
rich
ride
ridge
rifle
right
rigid
ring
riot
ripple
risk
ritual
rival
river
road
roast
robot
robust
rocket
romance
roof
rookie
room
rose
rotate
rough
round
route
royal
rubber
rude
rug
rule
run
runway
rural
sad
saddle
sadness
safe
sail
salad
salmon
salon
salt
salute
same
sample
sand
satisfy
satoshi
sauce
sausage
save
say
scale
scan
scare
scatter
scene
scheme
school
science
scissors
scorpion
scout
scrap
screen
script
scrub
sea
search
season
seat
second
secret
section
security
seed
seek
segment
select
sell
seminar
senior
sense
sentence
series
service
session
settle
setup
seven
shadow
shaft
shallow
share
shed
shell
sheriff
shield
shift
shine
ship
shiver
shock
shoe
shoot
shop
short
shoulder
shove
shrimp
shrug
shuffle
shy
sibling
sick
side
siege
sight
sign
silent
silk
silly
silver
similar
simple
since
sing
siren
sister
situate
six
size
skate
sketch
ski
skill
skin
skirt
skull
slab
slam
sleep
slender
slice
slide
slight
slim
slogan
slot
slow
slush
small
smart
smile
smoke
smooth
snack
snake
snap
sniff
snow
soap
soccer
social
sock
soda
soft
solar
soldier
solid
solution
solve
someone
song
soon
sorry
sort
soul
sound
soup
source
south
space
spare
spatial
spawn
speak
special
speed
spell
spend
sphere
spice
spider
spike
spin
spirit
split
spoil
sponsor
spoon
sport
spot
spray
spread
spring
spy
square
squeeze
squirrel
stable
stadium
staff
stage
stairs
stamp
stand
start
state
stay
steak
steel
stem
step
stereo
stick
still
sting
stock
stomach
stone
stool
story
stove
strategy
street
strike
strong
struggle
student
stuff
stumble
style
subject
submit
subway
success
such
sudden
suffer
sugar
suggest
suit
summer
sun
sunny
sunset
super
supply
supreme
sure
surface
surge
surprise
surround
survey
suspect
sustain
swallow
swamp
swap
swarm
swear
sweet
swift
swim
swing
switch
sword
symbol
symptom
syrup
system
table
tackle
tag
tail
talent
talk
tank
tape
target
task
taste
tattoo
taxi
teach
team
tell
ten
tenant
tennis
tent
term
test
text
thank
that
theme
then
theory
there
they
thing
this
thought
three
thrive
throw
thumb
thunder
ticket
tide
tiger
tilt
timber
time
tiny
tip
tired
tissue
title
toast
tobacco
today
toddler
toe
together
toilet
token
tomato
tomorrow
tone
tongue
tonight
tool
tooth
top
topic
topple
torch
tornado
tortoise
toss
total
tourist
toward
tower
town
toy
track
trade
traffic
tragic
train
transfer
trap
trash
travel
tray
treat
tree
trend
trial
tribe
trick
trigger
trim
trip
trophy
trouble
truck
true
truly
trumpet
trust
truth
try
tube
tuition
tumble
tuna
tunnel
turkey
turn
turtle
twelve
twenty
twice
twin
twist
two
type
typical
ugly
umbrella
unable
unaware
uncle
uncover
under
undo
unfair
unfold
unhappy
uniform
unique
unit
universe
unknown
unlock
until
unusual
unveil
update
upgrade
uphold
upon
upper
upset
urban
urge
usage
use
used
useful
useless
usual
utility
vacant
vacuum
vague
valid
valley
valve
van
vanish
vapor
various
vast
vault
vehicle
velvet
vendor
venture
venue
verb
verify
version
very
vessel
veteran
viable
vibrant
vicious
victory
video
view
village
vintage
violin
virtual
virus
visa
visit
visual
vital
vivid
vocal
voice
void
volcano
volume
vote
voyage
wage
wagon
wait
walk
wall
walnut
want
warfare
warm
warrior
wash
wasp
waste
water
wave
way
wealth
weapon
wear
weasel
weather
web
wedding
weekend
weird
welcome
west
wet
whale
what
wheat
wheel
when
where
whip
whisper
wide
width
wife
wild
will
win
window
wine
wing
wink
winner
winter
wire
wisdom
wise
wish
witness
wolf
woman
wonder
wood
wool
word
work
world
worry
worth
wrap
wreck
wrestle
wrist
write
wrong
yard
year
yellow
you
young
youth
zebra
zero
zone
zoo`.split(`
`));var Yo=12,wv=4,yv=/\u00ad|\u200c|\u200d|\u2060/g;function Ya(r){return(r.match(/[a-zA-Z]+/g)??[]).map(e=>e.toLowerCase())}function mm(r){return Xo.find(e=>e===r||r.length>=wv&&e.startsWith(r))}function xv(r){
return r.split(/[\r\n]/).map(t=>t.slice(t.lastIndexOf(":")+1)).filter(t=>Ya(t).length>0&&Ya(t).every(mm)).join(`
`)}var Gs=class extends Error{name="PhraseError"},Mr=class r{#e;constructor(e){this.#e=et(e)}static random(e){return new r(_s(16).map((t,n)=>n<15?t:t&-2|Number(e)))}static parse(e){let t=e.normalize("\
NFKD").replace(yv,""),n=Ya(t).length,s=n>Yo?xv(t):t,o=Ya(s);if(o.length!==Yo)throw new Gs(`a recovery phrase has ${Yo} words, and this has ${n}`);let i=(s.match(/[0-9]+/g)??[]).map(Number),a=o.flatMap(
(l,f)=>o[i.indexOf(f+1)]??[]),c=(i.length===Yo&&a.length===Yo?a:o).map((l,f)=>{let u=mm(l);if(!u)throw new Gs(`word ${f+1} is not one that a recovery phrase can have; check its spelling`);return u});if(!pm(
c.join(" "),Xo))throw new Gs("a word of the recovery phrase is wrong, or two have changed places");return new r(Du(c.join(" "),Xo))}words(){return hm(We(this.#e),Xo)}get isAdded(){return Number.parseInt(
this.#e.slice(-1),16)%2===1}recovery(){return new Mt(b.recoverySeed(this.#e))}signing(e){return new Mt(b.signingSeed([this.#e,e]))}};var gm=O({first:S,signing:S,certificate:H(Wt),escrow:H(ia)}),bv={NeedsPhrase:"this takes your recovery key; give your recovery phrase",OtherPhrase:"that is not this user's recovery phrase; check the w\
ords, and whose they are",NeedsHome:"this phrase was added to an earlier key, which your home keeps; name your home",NoAccount:"that home has no account for this phrase; check the words and the home",
OtherRecovery:"you have a recovery key already; it cannot be changed",Outdated:"your home knows a later key of yours, or another recovery key; restore this device from your phrase",Exhausted:"the key \
has been replaced too often; make a new identity",PartialList:"the list of your groups may not be whole, and an earlier key still works in any that it lacks",NobodyToTell:"this device has no home and \
no group to take a new key; name your home, or open a group"},Ke=class extends Error{failure;name="KeyError";constructor(e){super(bv[e]),this.failure=e}};function Ja(r){return pp(We(b.sealingKey(r.exportSeed())),
new Uint8Array(12))}function wm(r,e,t){return{number:e,bytes:Ja(t).encrypt(se(Yf,r))}}function ym({bytes:r},e){try{return[Ie(Yf,Ja(e).decrypt(r))]}catch{return[]}}var Ht=class r{phrase;#e;#t;first;public;certificate;constructor(e,t){
this.phrase=t,this.#e=e,this.first=new Mt(e.first),this.#t=e.signing===e.first?this.first:new Mt(e.signing),this.public=this.first.public,this.certificate=e.certificate}static generate(){return r.restore(
Mr.random(!1),null)}static import(e){let t=e.trim(),n=t.length===64;return new r(n?{first:t,signing:t,certificate:null,escrow:null}:Ie(gm,We(t)),null)}static restore(e,t){let n=e.recovery(),s=t?.notes.
flatMap(a=>ym(a,n)).find(a=>a.kind==="First"),o=e.isAdded?s&&new Mt(s.value):e.signing(0);if(!o)throw new Ke(t?"NoAccount":"NeedsHome");let i=r.of(o,e,t?.certificate.number??0);if(t&&t.certificate.signature!==
i.certificate?.signature)throw new Ke("NoAccount");return i}static of(e,t,n){let[s,o,i]=[e.public,t.recovery(),n===0?e:t.signing(n)],a={recovery:o.public,appointment:e.sign(b.appointment([s,o.public])),
number:n,key:i.public,signature:o.sign(b.certificate({user:s,number:n,key:i.public}))},c=t.isAdded?wm({kind:"First",value:e.exportSeed()},null,o):null;return new r({first:e.exportSeed(),signing:i.exportSeed(),
certificate:a,escrow:c},t)}export(){return et(se(gm,this.#e))}withRecovery(){if(this.certificate)throw new Ke("OtherRecovery");return r.of(this.first,Mr.random(!0),0)}unlocked(e){if(e.recovery().public!==
this.certificate?.recovery)throw new Ke("OtherPhrase");return new r(this.#e,e)}replacement(e){if(!this.phrase)throw new Ke("NeedsPhrase");let t=Math.max(e,this.keys.number)+1;if(t>=2**32)throw new Ke(
"Exhausted");return r.of(this.first,this.phrase,t)}get keys(){let{certificate:e}=this;return{recovery:e&&b.appointment([this.public,e.recovery]).slice(0,32),number:e?.number??0}}get credential(){return this.
certificate?.number?this.certificate:null}signerOf({kind:e},t){if(this.credential)return{kind:"Certified",value:this.credential};let n=t&&(e==="Create"||e==="Join")&&this.keys.recovery;return n?{kind:"\
Appointing",value:n}:{kind:"First"}}sign(e){return this.#t.sign(e)}signed(e,t){return this.#t.signed(e,t)}vault(e){let{certificate:t,escrow:n}=this.#e;if(!t)return null;let s=e.map(o=>wm(o,t.number,this.#t));
return{user:this.public,certificate:t,notes:n?[n,...s]:s,groups:[],markers:null,gap:null,residence:null}}sealMarkers(e){return Ja(this.#t).encrypt(Jp(e))}openMarkers(e){try{return Zp(Ja(this.#t).decrypt(
e))}catch{return[]}}open(e){return e.notes.flatMap(t=>{let n=t.number===0?this.first:t.number&&this.phrase?.signing(t.number);return n?ym(t,n):[]})}};var E={vaultNotes:1024,vaultHomes:16,noteBytes:512,frameBytes:48<<20,deadlineS:300,bodyBytes:61440,format1BodyBytes:32768,labelBytes:64,streamNameBytes:200,valueBytes:1024,keys:128,keysBytes:8192,purgeRanges:256,
missingRanges:2048,purgePositions:1024,slowS:86400,entries:256,offers:256,pageOthers:64,namedUsers:1024,pagesWeight:2<<20,slots:4096,ownSlots:1024,records:1024,overruledBytes:16384,leftOrders:1024,handedRecords:32,
mandateHeads:4096,mandateStatements:64,mandateHomes:4,hints:8,addresses:8,addressBytes:255,pasteBytes:65536,firstStatusMs:150,statusPeriodMs:1e3,idleStatusPeriodMs:3e4,idleStatusRepeatMs:6e3};function nt(r,e){
return r.length<=e&&kr(r).length<=e}function Vs(r,e=Bs){let t=e===Sr?E.format1BodyBytes:E.bodyBytes;switch(r.kind){case"Message":return nt(r.content_type,E.labelBytes)&&r.body.length<=t;case"Create":return nt(
r.name,E.streamNameBytes)&&nt(r.profile.name,E.labelBytes);case"Join":return nt(r.profile.name,E.labelBytes);case"SetProfile":return nt(r.value.name,E.labelBytes);case"SetName":return nt(r.value,E.labelBytes);case"\
Set":return vv(r.value);case"Purge":return r.ranges.length<=E.purgeRanges;case"Missing":return r.ranges.length<=E.missingRanges;default:return!0}}function vv(r){switch(r.kind){case"Name":return nt(r.value,
E.streamNameBytes);case"Topic":return nt(r.value,E.valueBytes);case"Rule":return r.value.kind!=="SlowS"||r.value.value<=E.slowS;case"Key":return nt(r.name,E.labelBytes)&&(r.value?.length??0)<=E.valueBytes;default:
return!0}}function xm(r){let e=[...r].reduce((t,[n,s])=>t+kr(n).length+s.length,0);return r.size<=E.keys&&e<=E.keysBytes}var qu=r=>Object.freeze(r());function kv(r){return r instanceof Uint8Array||ArrayBuffer.isView(r)&&r.constructor.name==="Uint8Array"&&"BYTES_PER_ELEMENT"in r&&r.BYTES_PER_ELEMENT===1}function vm(r){if(!kv(
r))throw new TypeError("Uint8Array expected")}function Za(r,e){if(typeof e!="string")throw new TypeError(`${r}: string expected`);return!0}function km(r,e="number"){if(typeof r!="number")throw new TypeError(`${e}: expected number, got ${typeof r}`);
if(!Number.isSafeInteger(r))throw new RangeError(`${e}: expected safe integer, got ${r}`)}function Sv(...r){let e=o=>o,t=(o,i)=>a=>o(i(a)),n=r.map(o=>o.encode).reduceRight(t,e),s=r.map(o=>o.decode).reduce(t,e);return{encode:n,decode:s}}function Sm(...r){return Sv(...r)}var Ev=(()=>{let r=[];for(let e=0;e<40;e++)r.push(2**e);return r})();var bm=(()=>{try{let r=new TextDecoder;return r.decode(Uint8Array.of(65,48,43,127))==="A0+\x7F"?r:void 0}catch{return}})(),Fu=8192;function Av(r){let e=r.length;if(bm!==void 0&&e>=12)return bm.decode(
r);if(e<=Fu)return String.fromCharCode.apply(null,r);let t="";for(let n=0;n<e;n+=Fu)t+=String.fromCharCode.apply(null,r.subarray(n,n+Fu));return t}function Em(r){if(km(r),r<=0||r>8)throw new RangeError(
"radix2: bits should be in (0..8]");let e=Ev[r]-1;return{encode:t=>{vm(t);let n=t.length,s=new Uint8Array(Math.ceil(n*8/r)),o=0,i=0,a=0;for(let c=0;c<n;)for(c+2<n?(o=o<<24|t[c]<<16|t[c+1]<<8|t[c+2],i+=
24,c+=3):(o=(o<<8|t[c])&65535,i+=8,c++);i-=r,s[a++]=o>>i&e,!(i<r););return i>0&&(s[a]=o<<r-i&e),s},decode:t=>{let n=t.length,s=new Uint8Array(Math.floor(n*r/8)),o=0,i=0,a=0;for(let c=0;c<n;c++)for(o=(o<<
r|t[c])&65535,i+=r;i>=8;i-=8)s[a++]=o>>i-8&255;if(o=o<<8-i&255,i>=r)throw new Error("Excess padding");if(o>0)throw new Error(`Non-zero padding: ${o}`);return s}}}function Am(r,e){let t=r.length;if(t>128)
throw new Error("alphabet: max 128 letters");let n=new Uint8Array(t),s=new Int8Array(128).fill(-1);for(let o=0;o<t;o++){let i=r.charCodeAt(o);if(r.codePointAt(o)!==i||i>127)throw new Error("alphabet: \
single-char ASCII letters only");n[o]=i,s[i]=o}if(e!==void 0)for(let o of Object.keys(e)){let i=o.charCodeAt(0),a=s[e[o].charCodeAt(0)];if(o.length!==1||i>127||a===void 0||a===-1)throw new Error(`alph\
abet: invalid alias ${o}`);s[i]=a}return{encode:o=>{let i=new Uint8Array(o.length);for(let a=0;a<o.length;a++){let c=o[a],l=n[c];if(l===void 0)throw new Error(`alphabet.encode: invalid digit ${c}`);i[a]=
l}return Av(i)},decode:o=>{Za("decode",o);let i=o.length,a=new Uint8Array(i);for(let c=0;c<i;c++){let l=o.charCodeAt(c),f=l<128?s[l]:-1;if(f===-1)throw new Error(`Unknown letter "${o[c]}". Allowed: ${r}`);
a[c]=f}return a}}}function Ov(r,e="="){return km(r),Za("padding",e),{encode(t){for(;t.length*r%8;)t+=e;return t},decode(t){Za("decode",t);let n=t.length;if(n*r%8)throw new Error("padding: invalid leng\
th");for(;n>0&&t[n-1]===e;n--)if((n-1)*r%8===0)throw new Error("padding: excess padding");return t.slice(0,n)}}}var Mv=typeof Uint8Array.from([]).toBase64=="function"&&typeof Uint8Array.fromBase64=="function",Rv=/[\t\n\f\r ]/,Tv=(r,e)=>{Za("base64",r);let t=e?"base64url":"base64";if(r.length>0&&Rv.test(r))throw new Error(
"invalid base64");return Uint8Array.fromBase64(r,{alphabet:t,lastChunkHandling:"strict"})},Lv=qu(()=>Sm(Em(6),Am("ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789+/"),Ov(6)));var Om=qu(()=>Mv?{encode(r){return vm(r),r.toBase64()},decode(r){return Tv(r,!1)}}:Lv);var zs=qu(()=>Sm(Em(6),Am("ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789-_")));var Iv=O({group:S,tenure:C,hints:R(Ge),invites:R(fe(S,S))}),Mm=fe(ht,Iv),Cv=[1,2,3],Qa="guildhall:",Rm=4,_v={Scheme:`this is not an invite: an invite starts with "${Qa}"`,Damaged:"this invite is cut s\
hort or mistyped: copy it again",Version:"this invite is for another version of Guildhall",TooLarge:"this invite is beyond the limits of one"},Xr=class extends Error{failure;name="LinkError";constructor(e){
super(_v[e]),this.failure=e}};function Tm(r){return zs.encode($t(r,We(b.link(r)).subarray(0,Rm)))}function ec(r){let{last:e,web:t=null}=r,n=e?[se(S,e),...t===null?[]:[se(xe,t)]]:[];return Qa+Tm($t(se(
Mm,[1+n.length,r]),...n))}function Sn(r){if(!nt(r,E.pasteBytes))throw new Xr("TooLarge");let e=r.split(new RegExp(Qa,"i"));if(e.length<2)throw new Xr("Scheme");for(let t of e.slice(1).reverse()){let n=Bv(
t);if(n)return n}throw new Xr("Damaged")}function Bv(r){let e=r.replace(/[^\w-]/g,""),n=zs.decode(e.padEnd(4*Math.ceil(e.length/4),"A")).subarray(0,Math.floor(e.length*6/8)),s=n.subarray(0,-Rm);if(s.length>
0&&!Cv.includes(s[0]??0)&&Tm(s)===e)throw new Xr("Version");let o=Nv(n);if(!o||!(Qa+e).startsWith(ec(o)))return null;if(o.hints.length>E.hints||!o.hints.every(Vt)||o.invites.length>E.entries)throw new Xr(
"TooLarge");if(!nt(o.web??"",E.addressBytes))throw new Xr("TooLarge");return o}function Nv(r){try{let e=new sr(r),[t,n]=Mm.read(e);return{...n,last:t===1?null:S.read(e),web:t<3?null:xe.read(e)}}catch{
return null}}function Hv(r){let[,e,t]=/^([!-+\--~]+):(\d+)$/.exec(r)??[];return!e||r.length>E.addressBytes||Number(t)>65535?null:{host:e.replace(/^\[(.*)\]$/,"$1"),port:Number(t)}}function Vt({addresses:r}){
return r.length>=1&&r.length<=E.addresses&&r.every(Hv)}var Pv=7168;function Xs(r){return r.kind==="Loss"&&r.value.order===null}function Qn(r){return r.kind==="Loss"&&r.value.order?.value.overrules||null}function Yr(r){return r.kind==="Loss"&&r.value.order?.
value.settles||null}function Jo({group:r,lastStrong:e},t){return{version:pn,group:r,after:e,server:t,overrules:null,settles:null}}function ju(r,e){let t=r?.settles?.owner_keys.at(-1)??e.provisions.owner_key;
return r?.overrules??{owner:r?.settles?.owner??e.owner,owner_key:t}}function Lm(r,e){if(x(e.kind!=="Genesis","Chain.Link"),e.kind==="Handoff")return Uv(r,e);if(e.kind==="Loss")return Fv(r,e);if(e.kind===
"Amendment")return qv(r,e);let[{change:t,witness:n},{provisions:s,current:o}]=[e,r],{owner:i}=t.value,a=()=>Rt(s.owner_key,b.ownerChange,t)&&Nt(o.key,b.witness(t),n);return{named:t.value,holds:a,owner:i,
provisions:{...s,owner_key:i}}}function Uv({provisions:r,tenures:e,current:t},{succession:n,release:s}){let{order:o,key:i}=n.value,{server:a,tenure:c}=o.value;x(c===e.length,"Chain.Link");let l=()=>Rt(
r.owner_key,b.order,o)&&Rt(a,b.succession,n)&&Nt(t.key,b.release(n),s),f=r.standby===a?null:r.standby,u={server:a,key:i,loss:t.loss,copied:null};return{named:o.value,holds:l,begins:u,provisions:{...r,
standby:f}}}function Dv({records:r},e){let t=null;for(let n of r){if(n.kind==="Loss"&&t===e)return!0;let s=n.kind==="Amendment"?n.amendment.value.change:null;s?.kind==="Standby"&&(t=s.value)}return t===
e}function Fv(r,e){let{group:t,last:n,provisions:s,tenures:o,current:i}=r,{tenure:a,server:c,key:l,number:f,copied:u,order:d,entrustment:h}=e.value,[{owner:p,owner_key:m},{overrules:g,settles:y}]=[ju(
d?.value,r),{...d?.value}],w=f>i.loss&&f<=r.records.length+Pv;if(x(a===o.length&&w&&!(g&&y),"Chain.Link"),d){let I=b.lossOrder(Jo(r,c)),L=h!==null||Dv(r,c)||o.some(q=>q.server===c);x(L&&b.lossOrder({...d.
value,overrules:null,settles:null})===I,"Chain.Link")}else x(s.has_standing_order&&!s.standby&&i.server===c,"Chain.Link");let v={version:pn,group:t,previous:n,tenure:a,server:c},k=()=>Rt(c,b.loss,e)&&
(!d||Rt(m,b.lossOrder,d))&&(h===null||Nt(i.key,b.entrustment(v),h)),M={server:c,key:l,loss:f,copied:u},T=s.has_standing_order&&(g?.has_standing_order??y?.keeps_standing_order??!0);return{named:e.value,
holds:k,begins:M,owner:p,provisions:{owner_key:m,has_standing_order:T,standby:null}}}function qv({provisions:r,current:e},{amendment:t,consent:n,witness:s}){let{change:o}=t.value,i=o.kind==="Standby"?
o.value:null;x(i===null==(n===null),"Chain.Link");let a=()=>Rt(r.owner_key,b.amendment,t)&&Nt(e.key,b.amendmentWitness([t,n]),s)&&(i===null||n===null||Nt(i,b.consent(t),n)),c={StandingOrder:"has_stand\
ing_order",Standby:"standby",OwnerKey:"owner_key"}[o.kind];return{named:t.value,holds:a,provisions:{...r,[c]:o.value}}}function Jr(r){return r.flatMap(e=>e.kind==="Genesis"?b.charter(e.charter.value):e.kind==="Handoff"?b.order(e.succession.value.order.value):e.kind==="Owner"?b.ownerChange(e.change.value):e.kind==="Ame\
ndment"?b.amendment(e.amendment.value):e.value.order?b.lossOrder(e.value.order.value):[])}function tc(r){if(r.kind==="Genesis")return[r.charter.value.owner];if(r.kind==="Owner")return[r.change.value.owner];
let e=r.kind==="Amendment"?r.amendment.value.change:null,t=e?.kind==="OwnerKey"?e.value:Qn(r)?.owner_key;return t?[t]:Yr(r)?.owner_keys??[]}function Im(r){return r.records.flatMap(tc).filter((e,t,n)=>e!==
n[t-1])}function rc(r,e){let[t,n]=[Im(r),Im(e)];return n.every((s,o)=>s===t[o])?t.slice(n.length):null}function Zr(r,e){let t=r.partsFrom(e),n=t!==null&&[r,e].some(o=>o.records[t]?.kind==="Loss"),s=Jr(
e.records).at(-1);return r.provisions.owner_key===e.provisions.owner_key||n&&rc(r,e)!==null||Jr(r.records).some(o=>o===s)}function Ku(r,e){let[t,n]=[r.contest(e),r.partsFrom(e)];if(t!=="Undecided"||n===
null)return t==="Longer"||t==="Wins";let s=Cm(e,n)>Cm(r,n);return r.provisions.owner_key===e.provisions.owner_key?s:Zr(e,r)||s&&!Zr(r,e)&&!Bm(r,n)}function _m(r,e){return r.contest(e)==="Undecided"&&(Ku(
r,e)||Zr(r,e))}function Bm(r,e){let t;return r.records.some((n,s)=>(t=tc(n).at(-1)??t,s>=e&&Yr(n)!==null&&t===r.provisions.owner_key))}function Cm(r,e){let t=r.records.slice(e).filter(c=>!Xs(c)),n=t.findLast(
c=>c.kind==="Loss")?.value.number??0,s=t.flatMap(c=>c.kind==="Loss"?b.record(c):Jr([c])),o=r.tenures.findLastIndex(({record:c})=>r.hashes.indexOf(c)<e),i=new Set(r.tenures.slice(o).map(({server:c})=>c)).
size>1;return[...[Number(Bm(r,e)),n,Number(i),s.length].map(c=>`${c}`.padStart(10,"0")),...s].join()}var Nm=4;function Hm(r,e){let t=e.flatMap(o=>{let i=r.partsFrom(o),a=Zr(o,r)&&!Zr(r,o)&&rc(o,r)||[];return i===null?[]:{rival:o,fork:i,keys:a}}),[n]=t.sort((o,i)=>i.keys.length-o.keys.length),s=n?.keys.
length?n.rival:r;return{left:jv(r,t),carried:Kv(r,t,s),owner:s.owner,owner_keys:n?.keys??[],keeps_standing_order:t.every(({rival:o})=>!Zr(s,o)||o.provisions.has_standing_order)}}function jv(r,e){let t=e.
flatMap(({rival:s,fork:o})=>{let i=s.records.slice(o);return[...[...Jr(i).reverse(),...Wu(i).flatMap(a=>a.left)].entries()]});return[...new Set(t.sort(([s],[o])=>s-o).map(([,s])=>s))].slice(0,Math.ceil(
qm(r)/Nm))}function Kv(r,e,t){let n=Math.floor(nc(r)/Nm);return e.flatMap(({rival:s,fork:o})=>{let i=se(R(pt),s.records.slice(o)).length<=n/e.length,a=s.records.findLastIndex(l=>i||tc(l).length>0);if(a<
o||s.provisions.owner_key!==t.provisions.owner_key)return[];let c=se(R(pt),s.records.slice(o,a+1));return c.length>n&&s.last!==t.last?[]:(n-=c.length,{shared:o,records:c})})}function Pm(r,{left:e,carried:t,
owner:n,owner_keys:s},o){if(e.length>qm(r)||jm(t)>nc(r))return!1;let[i,a]=[t.map(o),s.at(-1)??r.provisions.owner_key];if(!i.every(l=>l?.provisions.owner_key===a))return!1;if(s.length===0)return n===r.
owner;let[c]=i;return c?.owner===n&&Zr(c,r)&&`${rc(c,r)}`==`${s}`}function Um(r,e,t){let n=Jr(e.records).at(-1);return!!n&&r.left.includes(n)&&(Dm(r,n)||Zr(t(),e))}function Dm({carried:r},e){let t=r.flatMap(
Zo);return Jr(t).includes(e)||Wu(t).some(n=>Dm(n,e))}function Zo(r){return Ie(R(pt),r.records)}function $u(r,e){let t=n=>Fm([n]).some(s=>Zo(s).some(o=>b.record(o)===e||t(o)));return r!==null&&(r.has(e)||
r.records.some(t))}function Fm(r){return r.flatMap(e=>Qn(e)??Yr(e)?.carried??[])}function nc({records:r}){return E.overruledBytes-jm(Fm(r))}function qm({records:r}){return E.leftOrders-Wu(r).reduce((e,t)=>e+
t.left.length,0)}function jm(r){return r.reduce((e,t)=>e+t.records.length,0)}function Wu(r){return r.flatMap(e=>Yr(e)??[])}function Km(r){return r}var Gu=2,Rr=class r{group;records;owner;provisions;tenures;current;hashes;constructor(e,t,n,s,o,i,a){this.group=e,this.records=t,this.owner=n,this.provisions=s,this.tenures=o,this.current=i,this.hashes=
a}static verify(e,t){x(t.length<=E.records,"Chain.TooLong");let[n,...s]=t;x(n?.kind==="Genesis"&&b.record(n)===e,"Chain.Genesis");let{charter:o,key:i,signature:a}=n,{version:c,owner:l,server:f}=o.value,
u={owner_key:l,has_standing_order:c===Gu,standby:null};x(c===pn||u.has_standing_order,"Chain.Version");let d={number:0,server:f,key:i,owner:l,record:e,loss:0,copied:null};return new r(e,[n],l,u,[d],d,
[e]).extend(s,[()=>Rt(l,b.charter,o)&&Nt(f,b.founding([o,i]),a)])}static merge(e,t,{skipped:n,records:s}){return x(n<=(t?.records.length??0),"Chain.Link"),t?(x(n+s.length<=E.records,"Chain.TooLong"),x(
t.fork({skipped:n,records:s})===null,"Chain.Conflict"),t.extend(s.slice(t.records.length-n),[])):r.verify(e,s)}get last(){return this.hashes.at(-1)??this.group}has(e){return this.hashes.includes(e)}continues(e){
return this.tenures.findLast(t=>t.record===e)?.loss===this.current.loss}get epoch(){let e=this.tenures.find(({loss:t})=>t===this.current.loss)??this.current;return Number.parseInt(e.record.slice(0,8),
16)}followedBy(e){try{return r.merge(this.group,this,{skipped:this.records.length,records:e})}catch(t){if(t instanceof Le)return null;throw t}}rival(e){let t=this.fork(e);if(!t)return null;let n=e.records.
slice(t-e.skipped),[s,o]=[this.records[t],n[0]],i=this.upTo(t),a=i.followedBy(n);if(!a||!s||!o)return null;if(s.kind==="Loss"||o.kind==="Loss")return{chain:a,signer:i.current,evidence:null};let c=se(wn,
{kind:"Branches",group:this.group,records:i.records,first:s,second:o});return{chain:a,signer:i.current,evidence:c}}contest(e){let t=this.partsFrom(e);if(t===null)return e.records.length>this.records.length?
"Longer":"Known";let[n,s]=[this,e].map(i=>i.records.slice(t).every(Xs));if(!n&&e.overrules(this,t))return"Wins";if(!n)return s||this.overrules(e,t)?"Loses":"Undecided";let o=e.current.loss-this.current.
loss;return!s||o>0||o===0&&e.last>this.last?"Wins":"Loses"}partsFrom(e){let t=this.hashes.findIndex((n,s)=>n!==(e.hashes[s]??n));return t<0?null:t}get lastStrong(){return this.hashes[this.records.map(
Xs).lastIndexOf(!1)]??this.group}overrules(e,t){let{lastStrong:n}=e,s=(o,i)=>{let a=i>=t&&Yr(o);return a&&Um(a,e,()=>this.upTo(i+1))};return $m(this.records.slice(t)).some(o=>b.record(o)===n)||this.records.
some(s)}admitsOverruling(e){let t=e.records.length<=nc(this)?this.carriedRival(e):null;return t?.owner===e.owner&&t.provisions.owner_key===e.owner_key&&t.provisions.has_standing_order===e.has_standing_order&&
(this.records.slice(e.shared).every(Xs)||this.provisions.owner_key===e.owner_key)}carriedRival(e){try{let[t,n]=[e.shared,Zo(e)];return t>0&&this.fork({skipped:t,records:n})===t?this.upTo(t).followedBy(
n):null}catch(t){if(t instanceof Le)return null;throw t}}fork({skipped:e,records:t}){let n=this.hashes.slice(e,e+t.length),s=t.slice(0,n.length).findIndex((o,i)=>b.record(o)!==n[i]);return s<0?null:e+
s}upTo(e){let t=r.verify(this.group,this.records.slice(0,1));return this.records.slice(1,e).reduce((n,s)=>n.link(s,[]),t)}extend(e,t){let n=e.reduce((s,o)=>{let i=Qn(o);x(!i||s.admitsOverruling(i),"Ch\
ain.Link");let a=Yr(o);return x(!a||Pm(s,a,c=>s.carriedRival(c)),"Chain.Link"),s.link(o,t)},this);return x(t.every(s=>s()),"Chain.Signature"),n}link(e,t){let{named:n,holds:s,begins:o,owner:i=this.owner,
provisions:a}=Lm(this,e);x(n.group===this.group&&n.previous===this.last,"Chain.Link"),x(n.version===pn,"Chain.Version"),t.push(s);let c=b.record(e),l=o?{...o,number:this.tenures.length,owner:i,record:c}:
this.current,f=o?[...this.tenures,l]:this.tenures,[u,d]=[[...this.records,e],[...this.hashes,c]];return new r(this.group,u,i,a,f,l,d)}};function $m(r){return r.flatMap(t=>Qn(t)??[]).map(Zo).flatMap(t=>[
...t,...$m(t)])}function sc(r){let{hint:e,name:t,web:n}=r.value;return Vt(e)&&nt(t,E.labelBytes)&&nt(n??"",E.addressBytes)&&Rt(e.server,b.card,r)?r:null}var te=class extends AggregateError{name="Unreachable";constructor(e){super(e,`no server gave a true answer: ${e.map(t=>t.message).join("; ")||"no address to call"}`)}},Je=class extends Error{wasHeard;constructor(e,t,n=!0){
super(`${e}: ${t instanceof Error?t.message:t}`,{cause:t}),this.wasHeard=n}},Tr=class extends Error{constructor(){super("its chain is older than the one asked for")}},$v={ReadOnly:"only moderators can\
 post here",SlowMode:"slow mode is on here, so wait before you post again",NoCircles:"only moderators can make circles in this group",Guarded:"only the owner can set the retention, purge over 1,024 po\
sitions at once, purge over 1,024 a day that are older than 7 days, or remove the owner of a circle that you are in",InvitePaused:"the invite is paused; try again later, or ask a moderator",InviteBusy:"\
the invite has admitted all that it may for now; try again in a minute",NeedsPhrase:"this takes the owner's recovery phrase; restore this device from the phrase, and give it",GroupClosed:"the group's \
owner has closed it; members can still read it, retract what they wrote, and leave"},W=class extends Error{refusal;name="Refused";constructor(e){super($v[e]??`the group's authority refused: ${e}`),this.
refusal=e}},fr=class extends Error{name="NotMember";constructor(){super("you are not a member of this group; to come in, you need an invite to it")}};function Lr(r,e){if(e==="NotMember")return new fr;
let t=new W(e);return e==="DeadlinePassed"||e==="Unsettled"?new Tt([r],t):t}var Ne=class extends Error{problem;name="Declined";constructor(e){super(`the server declined: ${e.kind}${e.kind==="BadReques\
t"?` ${JSON.stringify(e.value.slice(0,200))}`:""}`),this.problem=e}},Wv={Group:"blocked this group, which its owner can hand to another server",DeletedGroup:"deleted this group",User:"blocked your key",
Key:"heard that your key is replaced; restore it from your phrase, or replace it if you never have"},gt=class extends Ne{block;name="Blocked";constructor(e){super({kind:"Blocked",value:e}),this.block=
e;let t=e.reason&&`, and says ${JSON.stringify(e.reason.slice(0,200))}`;this.message=`the server's operator has ${Wv[e.what]}${t}`}};function Gv(r){switch(r.kind){case"Bytes":return`you have written a\
ll that you may in this group, and have room in ${r.retry_after_s} s`;case"Length":return`you may write at most ${r.bytes_max} bytes at once in this group`;case"Circles":return`you own as many circles\
 as you may in this group, which is ${r.most}`;case"Registrations":return`your address has registered too often, and may again in ${r.retry_after_s} s`}}var wt=class extends Ne{quota;name="OverQuota";constructor(e){
super({kind:"OverQuota",value:e}),this.quota=e,this.message=Gv(e)}},ur=class extends Error{version;name="Incompatible";constructor(e){super(`the server speaks wire version ${e}, and this program versi\
on ${Ao}; `+(e<Ao?"its operator must upgrade it":"upgrade this program, or reload this page")),this.version=e}},Vv=/^format version (\d{1,3}) is not supported; this release speaks version (?!\1\b)(\d{1,3})(;|$)/;
function Js(r){if(r.kind==="Blocked")return new gt(r.value);if(r.kind==="OverQuota")return new wt(r.value);let e=r.kind==="BadRequest"&&Vv.exec(r.value)?.[2];return e?new ur(Number(e)):new Ne(r)}var Pt=class extends Error{name="\
Full";constructor(){super("the server is full; ask its operator for more room")}},Ut=class extends Error{name="Stopped";constructor(){super("the group is stopped: its authority was restored from a bac\
kup or lost two disks, or its chain has a rival branch, so trying again will not help until it is reopened or settled; ask its operator or its owner")}},Tt=class extends Error{entries;name="OutcomeUnk\
nown";constructor(e,t){super("the write may or may not have been saved",{cause:t}),this.entries=e}},es=class extends Error{name="PartlyDone";constructor(e){super(`only a part was done: ${e.message}`,{
cause:e})}},Fe=class extends Error{evidence;name="Forked";constructor(e){super("the group has been shown with two different histories; tell its owner"),this.evidence=e}},Qr=class extends Error{evidence;name="\
OtherBranch";constructor(e){let t=e?"an authority signed two branches of the group's chain":"the group's chain has two branches";super(`${t}, and the server is on the other; ask for a new link`),this.
evidence=e}},Ys=class extends Error{name="Withheld";constructor(){super("the server held back commits that the group's authority had signed")}};function zt(r){return r.map(({cause:e})=>e)}function Ze(r,e){
return r instanceof Ne&&r.problem.kind===e}function oc(r){let[e]=zt(r),t=n=>[Le,Ys,Qr].some(s=>n instanceof s)||n instanceof W&&n.refusal==="WrongHome";return zt(r).some(t)?"Lied":e instanceof Ne&&e.problem.
kind==="Busy"?{Busy:e.problem.retry_after_ms}:e instanceof Tr||Ze(e,"UnknownGroup")?"Behind":e instanceof ur||e instanceof Ne&&!Ze(e,"Unavailable")?"Declined":r.some(n=>n instanceof Je&&n.wasHeard)?"U\
navailable":"Unreachable"}function ts(r,e=[]){return zt(e).some(n=>Ze(n,"Stopped"))?new Ut:zt(e).some(n=>Ze(n,"Full"))?new Pt:zt(e).find(n=>n instanceof gt||n instanceof wt)??Vu(r)??new te(r)}function Vu(r){
let e=zt(r).filter(t=>!Ze(t,"UnknownGroup"));return e.every(t=>t instanceof ur)?e.at(-1):void 0}var Wm="/v1/client",ic=class extends Error{};function zv(r){let{value:e,additions:t}=Bh(Yh,r),n=t.get(ka);try{return n?{...e,staples:Ie(rp,n)}:e}catch{return e}}async function*Gm(r,e){let t=[],n=0,s=null;
for await(let o of r){if(e?.(o.length),t.push(o),n+=o.length,n<(s??4))continue;let i=new sr(Xv(t,n));for(;i.left>=(s??4);)s===null?(s=i.number(4),x(s<=E.frameBytes,"Malformed")):(yield zv(i.take(s)),s=
null);n=i.left,t=[i.take(n)]}if(s!==null||n>0)throw new Error("the response ended inside a frame")}function Xv(r,e){let t=new Uint8Array(e),n=0;for(let s of r)t.set(s,n),n+=s.length;return t}var Qo={request:500,tail:2e3},rs=[3e4,6e4],zu=[6e4,12e4],En=5e3,cc=[1500,2e3],lc=5e3;function Ir(r){return 2e3<<Math.min(r,3)}function Xu(r,e=En){return Math.min(20*2**Math.max(r-1,0),e)}function Yu(r,e){
return Math.floor(r*e/65536)}var ac=class{now;random;group;decisions=[];wake=1/0;constructor(e,t,n){this.now=e,this.random=t,this.group=n}decide(e){this.decisions.push([this.group,e])}hasCome(e){return e>
this.now&&(this.wake=Math.min(this.wake,e)),e<=this.now}after([e,t]){return this.now+e+Yu(t-e,this.random)}afterBackoff(e,t){let n=Xu(e,t),s=Math.max(n-En*4/5,0);return this.after([s,n-s])}};var Ju=2**31-1;function Lt(r,e){return Cr(new Promise(()=>{}),r,e).then(()=>{})}function Cr(r,e,t){return new Promise((n,s)=>{let o=c=>l=>{clearTimeout(a),t.removeEventListener("abort",i),c(l)},i=()=>o(
s)(t.reason),a=setTimeout(o(n),Math.min(Math.max(e,0),Ju),null);t.addEventListener("abort",i),r.then(o(n),o(s)),t.aborted&&i()})}async function it(r,e,t){t.throwIfAborted();let n=new AbortController;try{
return await Cr(Promise.race(r(n.signal)),e,t)}finally{n.abort()}}function $(){return new AbortController().signal}function ns(r,e){return Xu(r,e)*Math.random()}function fc(r,e){return Lt(ns(r,3e4),e).
catch(()=>{})}async function uc(r,e,t){for(let n=-1/0;r()>n;){n=r();for(let s of[n-performance.now(),e(),0])r()<=n&&await Lt(s,t)}}var Zu={first:350,margin:100,page:1e4},ss=E.statusPeriodMs*1.5,dc=class{rtt=null;lastBytes=new Map;open=new Set;timeoutMs(e="live"){return e==="history"?Zu.page-ss:this.rtt?this.rtt.smoothed+Math.max(
this.rtt.variation*4,Zu.margin):Zu.first}sample(e){let t=Math.min(e,this.timeoutMs()*2),{smoothed:n,variation:s}=this.rtt??{smoothed:t,variation:t*2/3};this.rtt={smoothed:(n*7+t)/8,variation:(s*3+Math.
abs(n-t))/4}}},hc=class{path;dueAt;own=new AbortController;address;outcome;isLate=!1;byteBefore;constructor(e,t,n,s,o){this.path=e,this.dueAt=o;let{own:i}=this;this.address=n.address,this.byteBefore=e.
lastBytes.get(n.address),e.open.add(this),i.signal.addEventListener("abort",()=>e.open.delete(this)),s.signal.addEventListener("abort",()=>i.abort(s.signal.reason),{signal:i.signal}),this.outcome=this.
run(t,{...n,signal:i.signal},s)}get heardAt(){let e=this.path.lastBytes.get(this.address);return e&&e!==this.byteBefore?e.at:-1/0}async run(e,t,{heard:n,isInterim:s}){let[{path:o,address:i},a]=[this,performance.
now()],c=u=>{o.sample(u),this.dueAt=Math.max(this.dueAt,performance.now()+2*u+E.firstStatusMs)},[l,f]=[0,!1];try{let u=Gm(e.call({...t,connected:c}),h=>{l++===0&&t.lane==="live"&&o.sample(performance.
now()-a),o.lastBytes.set(i,{at:performance.now()}),f||n?.(h)}),d=async(h,p,m)=>{let g=performance.now()+h+ss-E.statusPeriodMs,y=()=>Math.max(g,this.heardAt+ss),w=async k=>{for(let M=-1;M!==l;await m(k))
await it(T=>[uc(y,()=>o.timeoutMs(),T),p(T)],1/0,k),M=l},v=await it(k=>[u.next(),w(k)],1/0,t.signal);if(!v)throw new Error("the tail fell silent");return v.value??null};for(;;){let{value:h}=await u.next();
if(t.signal.throwIfAborted(),!h)throw new Error("the response had no answer");if(h.kind==="Problem"&&h.value.kind==="Unavailable")throw Js(h.value);if(f=!s?.(h,i)&&h.kind!=="Status",f)return{address:i,
first:h,next:d}}}catch(u){return this.own.abort(),new Je(i,u,l>0)}}};var Vm={bytesPerSecond:16e3,mostSeconds:4},Yv=256,Zs=class extends Error{},pc=class{transport;hasHome;links=new Map;constructor(e,t){this.transport=e,this.hasHome=t}to(e,t){let n=t.filter(a=>a.server===
e),s=[...new Set(n.flatMap(a=>this.transport.addresses(a)))],o=`${e}@${s}`;this.links.size>=Yv&&!this.links.has(o)&&this.links.clear();let i=this.links.get(o)??new ei(this.transport,e,s,this.hasHome);
return this.links.set(o,i),i}},ei=class r{transport;server;addresses;isCrowded;path=new dc;order=[];preferred=0;constructor(e,t,n,s=!1){this.transport=e,this.server=t,this.addresses=n,this.isCrowded=s;
let o=Math.floor(Math.random()*4294967295);for(let i=[...n];i.length>0;)i.push(...i.splice(0,o%i.length)),o=Math.floor(o/i.length),this.order.push(...i.splice(0,1))}at(e){return new r(this.transport,this.
server,[e])}avoid(e){this.order[this.preferred]===e&&(this.preferred=(this.preferred+1)%this.order.length)}disconnect(e=this.addresses){for(let t of e)this.transport.disconnect?.(this.server,t)}async call(e,t){
let n=t.wanted?[se(fe(ht,tt),[ka,se(tp,t.wanted)])]:[],s=$t(Uint8Array.of(Ao),se(Qh,e),...n),o=new Set,i=async a=>{for(let c=performance.now()+zm(s);;c=performance.now())await this.untilSilent(o,()=>c+
ss,t,a),t.silent?.()};try{return await it(c=>[this.ask(s,o,t,c),i(c)],1/0,t.signal)}finally{for(let a of o)a.own.abort(),t.isErrand&&a.heardAt<0&&this.avoid(a.address)}}async ask(e,t,n,s){let[{path:o,
server:i},{lane:a="live",isErrand:c,isUrgent:l}]=[this,n],f=new Map;for(let u=0,d=0;;){let p=[...this.order.slice(this.preferred),...this.order.slice(0,this.preferred)].find(w=>!f.has(w)&&![...t].some(
({address:v})=>v===w)),m;if(p!==void 0){let w=((o.rtt?E.firstStatusMs:0)+o.timeoutMs())*2**Math.min(u,2),v=c?1/0:this.isCrowded&&!l||a==="history"?ss:w-o.timeoutMs(),k=performance.now()+zm(e)+v,M=new hc(
o,this.transport,{server:i,address:p,lane:a,body:e},n,k);t.add(M),m=M}else if(t.size>0)f.clear(),m={dueAt:performance.now()+ns(++d,2*E.statusPeriodMs),isLate:!1};else throw new te([...f.values()]);let g=w=>this.
untilSilent(t,()=>m.dueAt,n,w),y=await it(w=>[...[...t].map(v=>v.outcome.then(()=>v)),g(w)],1/0,s);if(y){let w=await y.outcome;if(t.delete(y),!(w instanceof Je))return this.win(w,t);if(this.avoid(y.address),
f.set(y.address,w),c&&w.wasHeard||w.cause instanceof ic)throw new te([...f.values()])}else p!==void 0&&([m.isLate,u]=[!0,u+1],this.avoid(p))}}untilSilent(e,t,{lane:n},s){let o=({address:a,heardAt:c})=>Math.
max(c+ss,this.transport.inLineUntil?.(this.server,a)??0);return uc(()=>Math.max(t(),...[...e].map(o)),()=>this.path.timeoutMs(n),s)}win(e,t){this.preferred=this.order.indexOf(e.address);for(let{own:n,
address:s,isLate:o,heardAt:i}of t){n.abort();for(let a of this.path.open)o&&i<0&&a.address===s&&a.own.abort(new Zs);this.disconnect([s])}return e}};function zm({length:r}){return Math.min(Math.floor(r/
Vm.bytesPerSecond),Vm.mostSeconds)*1e3}function mc(r){if(r.kind==="Problem")throw Js(r.value);return r}async function Xt(r,e,t,n){let s="Silent",o=()=>{s="Waiting"};try{return await it(a=>[r({signal:a,
isErrand:!0,heard:o}).then(()=>!0)],e,t)?{outcome:"Answered",errors:[]}:{outcome:s,errors:[new Je(`${n?.addresses}`,"no answer")]}}catch(i){let a=i instanceof te?i.errors:[new Je(`${n?.addresses}`,i)];
return{outcome:a.some(({cause:l})=>Ze(l,"Busy")||Ze(l,"Unavailable"))?"Waiting":"Failed",errors:a}}}var wc=2n**40n-1n;function le(r){return r&wc}function yr(r){return Number(r>>40n)}function Ae(r,e){return(BigInt(r.loss)<<40n)+e}var gc=r=>r-le(r),Xm=r=>r.every((e,t)=>e>(r[t-1]??-1n)),An=class r{losses;base;static PLAIN=new r(
[],0n);constructor(e,t){this.losses=e,this.base=t}fits(e){return Xm([...this.losses.map(gc),this.base])&&Xm([0n,...this.losses.map(le),e])}runs(){let e=[...this.losses,this.base+wc];return e.map((t,n)=>({
start:gc(t)+le(e[n-1]??0n),end:t}))}position(e){return e>wc?e:gc(this.losses.find(t=>e<le(t))??this.base)+e}index(e){let t=this.runs().find(({end:n})=>e<n);return t?le(e>t.start?e:t.start):e}has(e){return this.
runs().some(({start:t,end:n})=>t<=e&&e<n)}survivors({start:e,end:t}){return this.runs().map(n=>({start:n.start>e?n.start:e,end:n.end<t?n.end:t})).filter(n=>n.start<n.end)}renumbered(e){return this.position(
this.index(e))}keptBefore(e){return this.survivors({start:0n,end:e}).at(-1)?.end??0n}lostSince(e,t){let n=this.losses.map(i=>({start:i,end:this.position(le(i))}));if(e===t&&gc(t)<=this.base)return n.filter(
i=>i.end>e);let[s,o]=[n.at(-1)?.end??0n,t|wc];return[{start:this.keptBefore(e),end:s>o?s:o}]}parting(e){return[0n,...this.losses,...e.losses].map(le).sort((n,s)=>Number(n-s)).find(n=>this.position(n)!==
e.position(n))??null}};var ti=O({commits:_,messages:_});function ri(r){return{...r,isLeft:!0}}function xr(r){return{commits:r,messages:r}}function Jm(r,e,t,n,s){let o=i=>s.reduce((a,{position:c})=>le(c)===le(a)?c+1n:a,i);switch(e){case"\
Full":return{commits:n,messages:vt(n,r.messages)};case"Messages":return{commits:r.commits<r.messages?r.commits:o(t),messages:n};case"Heads":{let i=o(r.commits);return{commits:i,messages:vt(i,o(r.messages))}}}}
function Zm(r,e){return e&&r!=="Full"?"Messages":"Full"}function Qm(r,e,t,n){return n?t<e.messages&&!(r.commits<=t&&t<r.messages):t<e.commits}function Qu({commits:r,messages:e},t){return{commits:Ve(r,
t),messages:Ve(e,t)}}function ed({commits:r,messages:e},t){return{commits:vt(r,t),messages:vt(e,t)}}function os(r,e,t=e){return r&&{...r,...Qu({...r,commits:Ve(r.commits,t)},e)}}function e0(r,e){return r&&
{...r,commits:e.renumbered(r.commits),messages:e.renumbered(r.messages)}}function td(r,e,t){return Ym(e,r)?t:Ym(t,r)||Jv(e,r)?e:Zv(e,t)}function Ym(r,e){return r?.commits===e?.commits&&r?.messages===e?.
messages&&r?.isLeft===e?.isLeft}function Jv(r,e){return!r||!e?e!==void 0&&!e.isLeft:r.commits<e.commits||r.messages<e.messages}function Zv(r,e){if(!r||!e)return r??e;let t={commits:vt(r.commits,e.commits),
messages:vt(r.messages,e.messages)};return[r,e].some(n=>n.isLeft&&n.messages===t.messages)?ri(t):t}function Ve(r,e){return r<e?r:e}function vt(r,e){return r>e?r:e}var t0=32,Qv=200n,en=2n**64n-1n,ni=O({stream:S,position:_,id:S,tenure:C}),yc=class{streams=new Map;floors=new Map;trees=new Map;superseded=[];of(e){return this.streams.get(e)??[]}all(){return[...this.
streams.values()].flat()}clear(){for(let e of[this.streams,this.floors,this.trees])e.clear()}add(e){if(this.of(e.stream).some(({id:n,isOwn:s})=>s&&n===e.id&&!e.isOwn))return;let t=this.of(e.stream).filter(
({id:n})=>n!==e.id);this.streams.set(e.stream,[...t,e].sort((n,s)=>Number(n.position-s.position))),e.position<this.floor(e.stream)&&this.setFloor(e.stream,e.position)}receive(e,t){this.superseded.includes(
t.id)||(this.removeAncestors(e),this.add(t))}removeAncestors({stream:e,position:t,tree:n}){let s=this.trees.get(e);if(!s)return;let o=this.within(e,s.size,t);if(s.size+BigInt(o.length)!==t)return;let i=o.
reduce((a,{id:c})=>a.push(c),s);i.root()===n&&(this.remove(e,a=>o.includes(a)),this.trees.set(e,i),this.superseded=[...this.superseded,...o.map(({id:a})=>a)].slice(-E.entries))}remove(e,t){let n=this.
of(e).filter(s=>!t(s));if(n.length>0)this.streams.set(e,n);else for(let s of[this.streams,this.floors])s.delete(e)}floor(e){return this.floors.get(e)??0n}setFloor(e,t){t===en&&this.trees.delete(e),this.
within(e,0n,t).length>0?this.floors.set(e,t):this.floors.delete(e)}hidden(){return[...this.floors].map(([e,t])=>this.within(e,0n,t))}within(e,t,n){return this.of(e).filter(({position:s})=>t<=s&&s<n)}oldestWindow(e,t,n){
let s=this.within(e,t,n).map(({position:a})=>a),[o=0n]=s,i=s.findLast(a=>a<o+Qv);return i===void 0?null:{kind:"From",start:o,count:Number(i-o)+1}}};var rd=4096,e1=O({record:S,position:_}),n0=O({numberings:R(fe(S,O({losses:R(_),base:_}))),aside:R(fe(e1,ni))});function s0(r,e){return(r.current.loss>0||e.current.loss>0)&&!e.continues(r.current.record)}
var xc=class{numberings=new Map;aside=[];numbering(e){return this.numberings.get(e)??An.PLAIN}setAside(e,t){for(let n of t){let s=e.tenures[n.tenure];s&&this.aside.push([{record:s.record,position:Ae(s,
n.position)},n])}this.aside=this.aside.slice(-rd)}follow(e,t,n){let s=this.aside.filter(([o,i])=>i.stream===t&&t1(o,e,n));return s.length>0&&(this.aside=this.aside.filter(o=>!s.includes(o))),{survivors:s.
map(([,o])=>o),rewind:this.renumber(t,n)}}mayHold(e,{start:t}){let n=([{position:s},o])=>o.stream===e&&t<=s;return this.aside.length>=rd||this.aside.some(n)}renumber(e,t){let n=this.numbering(e);return t.
base>0n?this.numberings.set(e,t):this.numberings.delete(e),r0(n,t)}saved(){return{numberings:[...this.numberings],aside:this.aside}}merge(e,{numberings:t,aside:n}){let s=new Map(t.map(([c,{losses:l,base:f}])=>[
c,new An(l,f)])),o={ours:new Map,theirs:new Map},i=e&&Ae(e.current,0n);for(let c of new Set([...s.keys(),...this.numberings.keys()])){let[l,f]=[this.numbering(c),s.get(c)??An.PLAIN],u=l.base!==i&&(f.base===
i||f.base>l.base),d=u?this.renumber(c,f):r0(f,l);d!==null&&o[u?"ours":"theirs"].set(c,d)}let a=new Set(this.aside.map(([,{id:c}])=>c));return this.aside=[...this.aside,...n.filter(([,{id:c}])=>!a.has(
c))].slice(-rd),o}};function r0(r,e){let t=r.parting(e);return t===null||e.position(t)-t>r.base?null:Ve(r.position(t),e.position(t))}function t1({record:r,position:e},t,n){return t.has(r)&&n.has(e)}var si=5e3,r1=2e3,Qs=class{user;group;isServedAfter;silences=new Map;chain=null;hints=[];web=null;leastTenure=0;wanted=null;hasChangedBranch=!1;evidence=null;isKnownAtHome=!1;changed=()=>{};breaks=0;crossed=(e,t)=>{};signedLookup=null;constructor(e,t,n=()=>!1){
this.user=e,this.group=t,this.isServedAfter=n}want({tenure:e,last:t=null,web:n=null}){this.web=n,[this.leastTenure,this.wanted]=[e,t],this.noteWanted()}noteWanted(){!this.wanted||!$u(this.chain,this.wanted)||
(this.chain?.has(this.wanted)||(this.leastTenure=0),this.wanted=null)}follows({tenure:e,last:t}){return this.tenure>=e&&(!t||t===this.wanted||this.chain?.has(t)===!0)}expect(e,t){this.leastTenure=Math.
max(this.leastTenure,e);let n=new Map([...t,...this.hints].map(s=>[nd(s),s]));this.hints=[...n.values()].slice(0,E.hints),this.changed()}get card(){return(this.chain&&this.user.cards.get(this.chain.current.
server))??null}get usable(){return this.chain&&!this.wanted&&this.chain.current.number>=this.leastTenure?this.chain:null}get known(){return{skipped:0,records:this.chain?.records??[],card:this.card}}get tenure(){
return Math.max(this.leastTenure,this.chain?.current.number??0)}isRelay(e){return e!==null&&e!==this.chain?.current.server}get authority(){return this.usable&&this.user.links.to(this.usable.current.server,
this.sources())}learn(e,t){let n=this.chain?.rival(e);if(!n)return this.take(this.merged(e),e.card);let s=this.chain?.contest(n.chain);if(s==="Wins")return this.take(n.chain,e.card);if(s==="Loses")throw new Tr;
if(this.evidence=n.evidence??this.evidence,(this.wanted&&$u(n.chain,this.wanted)||t===this.chain?.current.server)&&!this.isServedAfter(n.signer.number))return this.take(n.chain,e.card);throw this.wanted&&
e.card&&Vt(e.card.value.hint)&&this.expect(0,[e.card.value.hint]),new Qr(n.evidence)}merged(e){try{return Rr.merge(this.group,this.chain,e)}catch(t){let n=t instanceof Le&&["Chain.Link","Chain.Conflic\
t"].includes(t.failure),s=e.records.some(({kind:i})=>i==="Loss")||(this.chain?.current.loss??0)>0,o=this.hasChangedBranch||s&&e.skipped>1;throw n&&o?new Error("its chain continues another branch"):t}}take(e,t){
this.hasChangedBranch||=this.chain!==null&&!e.has(this.chain.last);let n=this.card?.value.hint,s=this.chain;this.chain=e,s?.contest(e)==="Wins"&&(this.leastTenure=Math.min(this.leastTenure,e.current.number)),
s&&s0(s,e)&&(this.breaks++,this.crossed(s,e)),this.noteWanted();let{server:o}=e.current;if(n&&n.server!==o&&this.expect(0,[n]),t?.value.hint.server===o&&t.value.serial>(this.card?.value.serial??-1n)){
let i=sc(t);i&&this.user.cards.set(o,i)}return this.changed(),e}get savedHints(){let{homeHint:e}=this.user;return!e||this.hints.some(t=>nd(t)===nd(e))?this.hints:[...this.hints.slice(0,E.hints-1),e]}sources(){
let e=this.card?.value;return e?[{...e.hint,web:e.web},...this.hints]:[...this.hints]}get held(){return{known:this.chain?.records.length??0,last:this.chain?.last??null}}lookup(e){let{key:t}=this.user,
n=[...this.card?[this.card.value.hint]:[],...this.hints].slice(0,E.hints),{group:s,tenure:o}=this,i=this.wanted?{known:0,last:this.wanted}:this.held,a={user:t.public,home:e,group:s,...i,tenure:o,hints:n,
certificate:t.credential},c=b.lookup(a);return this.signedLookup?.digest!==c&&(this.signedLookup={digest:c,lookup:t.signed(b.lookup,a)}),this.signedLookup.lookup}async locate(){let{home:e}=this.user,t=[];
for(let n of[...e?[e]:[],...this.searchLinks()]){let s=await this.askOnce(n);if(s.length===0&&this.usable)return this.usable;t.push(...s)}throw ts(t)}searchLinks(){let e=this.user.links.to(be,[{server:be,
web:this.web}]);return[...this.sourceLinks(),...e.addresses.length>0?[e]:[]]}sourceLinks(){return this.sources().map(t=>this.user.links.to(t.server,[t])).filter(({addresses:t})=>t.length>0)}async ask(e,t){
let n=e===this.user.home?{kind:"Lookup",value:this.lookup(e.server)}:{kind:"Chain",group:this.group,...this.held},s=mc((await e.call(n,t)).first);x(s.kind==="Chain","Shape");let o=this.chain?.rival(s.
value)?.chain,i=o?.tenures.some(({copied:a,record:c})=>a!==null&&!this.chain?.has(c));if(o&&i&&this.chain?.contest(o)==="Undecided"&&await this.show(e),this.learn(s.value,e.server),!this.usable)throw new Tr}async show(e){
let t={kind:"Witness",group:this.group,chain:this.known,statement:null};await Xt(({signal:n})=>e.call(t,{signal:n}),r1,$())}async askOnce(e){let t=Math.min(si,this.user.timeLimitMs),{errors:n}=await Xt(
({signal:s})=>this.ask(e,{signal:s}),t,$(),e);return e!==this.user.home&&e.server!==this.chain?.current.server&&e.disconnect(),n}};function nd({server:r,addresses:e}){return`${r}@${e}`}function eo(r,e){let{joined:t,floor:n,demoted:s,naming:o}=r;return{...r,joined:e.position(t),floor:e.position(n),demoted:s===null?null:e.position(s),naming:o&&{...o,position:e.position(o.position)}}}function n1(r,e){
let{origin:t}=r;return{...r,origin:t&&{...t,position:e.position(t.position)}}}var o0={Roster:eo,Bans:(r,e)=>e.position(r),Invites:n1};function bc(r){if(r.kind==="Create")return[r.name,r.profile.name];if(r.kind==="Join")return[r.profile.name];if(r.kind==="SetProfile")return[r.value.name];if(r.kind==="SetName")return[r.value];let e=r.
kind==="Set"?r.value:null;return e?.kind==="Name"||e?.kind==="Topic"?[e.value]:[]}function s1(r,[e="",t=""]){if(r.kind==="Create")return{...r,name:e,profile:{...r.profile,name:t}};if(r.kind==="Join")return{
...r,profile:{...r.profile,name:e}};if(r.kind==="SetProfile")return{...r,value:{...r.value,name:e}};if(r.kind==="SetName")return{...r,value:e};let n=r.kind==="Set"?r.value:null;return n?.kind==="Name"||
n?.kind==="Topic"?{kind:"Set",value:{...n,value:e}}:r}function i0(r){return bc(r).map(e=>e?{kind:"Salt",value:Et(16)}:null)}var od=r=>r?.kind==="Hash";function is({annex:r}){return r.covers.some(od)}function a0({
content:r,version:e}){return r.kind==="Set"&&r.value.kind==="Key"||e<ot&&bc(r).some(Boolean)}function c0(r){let[{covers:e},t]=[r.annex,is(r)],n=r.version>=ot?bc(r.content):[],s=(o,i)=>n[i]===""===(!o||
t)&&(!o||od(o)===t);return n.length===e.length&&e.every(s)}function l0(r,e){return e.kind==="Salt"?["",{kind:"Hash",value:b.text([e.value,r])}]:[r,e]}function f0(r){if(!r.annex.covers.some(Boolean))return r;
let[e,t]=[bc(r.content),[...r.annex.covers]];return e.forEach((n,s)=>{t[s]&&([e[s],t[s]]=l0(n,t[s]))}),{...r,content:s1(r.content,e),annex:{...r.annex,covers:t}}}function sd(r,e){if(!e)return[r,null];
let[t,n]=l0(r,e.cover);return[t,{...e,cover:n}]}function as({role:r,joined:e,joined_at:t,floor:n,profile:s,demoted:o,naming:i,keys:a}){let[c,l]=sd(s.name,i);return{role:r,joined:e,joined_at:t,floor:n,
profile:{name:c,home:s.home},demoted:o,naming:l,keys:a}}function vc(r){let[e,t]=sd(r.name,r.namings[0]),[n,s]=sd(r.topic,r.namings[1]);return b.settings({...r,name:e,topic:n,namings:[t,s]})}function On(...r){
return!r.some(e=>od(e?.cover))}function id(r){return r.kind==="Retract"?[le(r.position)]:(r.kind==="Purge"||r.kind==="Missing"?r.ranges:[]).filter(({start:t,end:n})=>n===t+1n).map(({start:t})=>le(t))}
function oi(r,e){return id(r).includes(e)}function Yt(r,e,t){let n=t.content.kind==="Create"&&e!==r;return b.entry({group:r,stream:n?be:e,...f0(t)})}function tn(r,e){let t=b.circle(Yt(r,be,e));return e.version<ot||e.content.kind!=="Create"?t:
cd(t,e.content.history)}function d0(r,{stream:e,entry:t}){return b.signedEntry([Yt(r,e,t),t.signature])}function It(r){return b.author([r.author,b.salt(r.salt)])}var ii=2**32-1;function Jt({kind:r}){return[
"Join","Accept","Leave","SetProfile","SetName","SetHome"].includes(r)}function o1(r){return Jt(r)?+(r.kind!=="Join"&&r.kind!=="Accept"):null}function Dt(r){return r.kind==="Set"&&r.value.kind==="Histo\
ry"&&r.value.value==="SinceJoin"}function kc(r){return Et(8)+et(se(_,r))}function h0({version:r,content:e,salt:t}){return r>=ot&&Dt(e)?Ie(_,We(t.slice(16))):0n}function Sc(r,e,t,n,s,o={...Lo,turn:o1(n)},i=Et(
16)){let a={version:Bs,author:r.public,salt:i,deadline:s,content:n,annex:{...o,covers:i0(n)}};return{stream:t,entry:{...a,signature:r.sign(Yt(e,t,a))}}}function rn({kind:r}){return r==="Message"||r===
"Seal"?r:["Retract","Purge","Expire","Missing"].includes(r)?"Purge":"State"}function ai({kind:r}){return["Removal","Expire","Seal","HandoffAborted","Upgrade","Close","Home","Loss","Certify","CertifyAt\
Home","Standby","Missing"].includes(r)}function p0(r){return r.kind==="SetProfile"?r.value.home:r.kind==="SetHome"?r.value:r.kind==="Create"||r.kind==="Join"?r.profile.home:null}function Ec(r){return r.
content.kind==="Close"?r.content.value.user:_r(r)}function _r({author:r,content:e}){return e.kind==="Leave"?r:e.kind==="Kick"||e.kind==="Ban"||e.kind==="Removal"?e.user:null}function i1({version:r,content:e,
annex:t}){let{kind:n}=e;return t.turn===null&&r>=ot&&Jt(e)||r<ot&&["Home","SetName","SetHome","Loss","Certify","CertifyAtHome","PauseInvite","RateInvite","Standby","Missing"].includes(n)||r<ot&&n==="S\
et"&&e.value.kind==="Rule"?!1:!(r===Sr?["Upgrade","Offer","Accept","Decline","Close"]:["Add"]).includes(n)}function a1({version:r,content:e,annex:{signer:t}}){return t.kind==="First"?!0:r<ot||ai(e)?!1:
t.kind==="Certified"?t.value.number>0:e.kind==="Create"||e.kind==="Join"}function u0(r){return r.length>0&&r.every(({start:e,end:t},n)=>e<t&&e>=(r[n-1]?.end??0n))}function m0(r,e,t){let{content:n,deadline:s}=e;
if(!i1(e)||!c0(e)||!a1(e)||!Vs(n,e.version)||s<t.time||s>t.time+E.deadlineS)return!1;if(n.kind==="Purge"||n.kind==="Missing"){let o=n.ranges.map(({start:i,end:a})=>({start:le(i),end:le(a)}));return u0(
n.ranges)&&u0(o)}return n.kind==="Create"?t.position===0n&&(t.stream===r||t.stream===tn(r,e)):n.kind!=="Add"||t.stream!==r}var ad="676833";function cd(r,e){return`${r.slice(0,-8)}${ad}${e==="Full"?"01":
"00"}`}function Ac(r){return r.endsWith(`${ad}00`)?"SinceJoin":r.endsWith(`${ad}01`)?"Full":null}function g0(r,e,t){let n=s=>BigInt(`0x${s.slice(0,16)}`);return r.slice(0,16)+(n(b.mapPath(e))^n(t)).toString(
16).padStart(16,"0")}function Oc(r,e){let t=e?rn(e.content):"Message";if(t!=="Message"&&t!=="Purge")return r;let n=t==="Purge"&&e&&e.version>=ot;return BigInt.asUintN(64,r+1n+(n?1n<<40n:0n))}function to(r){return BigInt.asUintN(
40,r)}function cs(r){return to(r)-(r>>40n)}function Mc(r){return 1n<<BigInt(r)}function w0({level:r,start:e}){return e+Mc(r)}function c1(r,e){let t=[];for(let n=r;n<e;){let s=0;for(;n%Mc(s+1)===0n&&n+Mc(s+1)<=e;)s++;t.push({level:s,start:n}),n+=
Mc(s)}return t}var Br=class r{peaks;static EMPTY=new r([]);constructor(e){this.peaks=e}get size(){let e=this.peaks.at(-1);return e?w0(e):0n}root(){let e=be;for(let t of this.peaks)e=t.root??=b.treeRoot(
[e,t.hash]);return e}push(e,t=0){let n=[...this.peaks],s={level:t,start:this.size,hash:e};for(let o=n.at(-1);o?.level===s.level;o=n.at(-1))n.pop(),s={level:o.level+1,start:o.start,hash:b.treeNode([o.hash,
s.hash])};return new r([...n,s])}fill(e,t){if(e<this.size||e>=1n<<53n)return null;let n=c1(this.size,e);return n.length!==t.length?null:t.reduce((s,o,i)=>s.push(o,n[i]?.level),this)}descendsFrom(e,t){
let n=this.peaks.map(w0).find(o=>o>=e.size);return(n===void 0?null:e.fill(n,t))?.peaks.every((o,i)=>o.hash===this.peaks[i]?.hash)??!1}};function y0(r,e,{position:t,peaks:n,...s}){let o=Br.EMPTY.fill(t,n);return x(o,"Link.Peaks"),{group:r,stream:e,tree:o,...s}}function ci(r){return{stream:r.stream,position:r.tree.size-1n,id:r.previous}}
function Ct(r){return{stream:r.stream,position:r.position,id:b.commit(r)}}function Nr(r,e){return r.stream===e?.stream&&r.position===e.position&&r.id===e.id}function ls(r){return r.tenure+(r.class==="\
Seal"?1:0)}function x0(r,e,t,n){let{stream:s,messages:o,time:i}=e,a=b.commit(e);return{group:r,stream:s,tree:t.push(a),previous:a,roots:n,messages:o,tenure:ls(e),time:i}}function ld(r,e,t,n){return x(
t?.size===e.position&&t.root()===e.tree,"Link.Peaks"),x(b.state(n)===e.state,"Link.Roots"),x0(r,e,t,n)}function b0(r,{positions:e,subtrees:t,last:n,changes:s}){let o=e.start===r.tree.size?r.tree.fill(
e.end-1n,t):null;x(o,"Link.Peaks");let i=s.reduce(k0,r.roots);return n.kind==="Id"?{...r,tree:o.push(n.value),previous:n.value,roots:i}:(x(n.value.time>=r.time,"Link.Time"),ld(r.group,n.value,o,i))}function v0(r,e){
x(e.time>=r.time,"Link.Time");let{group:t,stream:n,tree:s}=r,o=e.kind!=="Withheld";x(!o||is(e.entry)===(e.kind==="Stripped"),"Link.Text");let i=o?rn(e.entry.content):"Message",a=o?e.changes:[];x(i!=="\
Message"||a.length===0,"Link.Roots");let c=f1(r.roots,a),l=o?Yt(t,n,e.entry):be,f={stream:n,position:s.size,previous:r.previous,tree:s.root(),tenure:o&&e.entry.content.kind==="Loss"?e.entry.content.tenure:
r.tenure,time:e.time,class:i,messages:Oc(r.messages,o?e.entry:null),state:b.state(c),author:o?It(e.entry):e.author,entry:o?b.signedEntry([l,e.entry.signature]):e.entry};return{header:f,digest:l,tip:x0(
t,f,s,c)}}var l1=["Settings","Roster","Bans","Invites"];function f1(r,e){let t=r,n=-1;for(let s of e){let o=l1.indexOf(s.kind),i=k0(t,s);x(o>n&&b.state(i)!==b.state(t),"Link.Roots"),[t,n]=[i,o]}return t}
function k0(r,e){switch(e.kind){case"Settings":return{...r,settings:e.value};case"Roster":return{...r,roster:e.root,members:e.members};case"Bans":return{...r,bans:e.value};case"Invites":return{...r,invites:e.
value}}}function Rc(r,e,t=b.statement){let n=r.tenures[e.value.tenure];return x(n,"Tenure"),x(e.value.group===r.group&&Rt(n.key,t,e),"Signature"),e}function Tc(r,e){let t=r.tenures[e.value.tenure]?.key,n=t&&e.
value.heads.length>1&&Rt(t,b.flatStatement,e);return Rc(r,e,n?b.flatStatement:b.statement)}function Hr(r,e,t){x(t.value.tenure===r.current.number,"Tenure");let n=Rc(r,t);return x(n.value.request===e,"\
OtherRequest"),n}function S0(r,e,t){x(t.kind==="Verdicts","Shape");let n=Hr(r,b.submit(e),t.value),{verdicts:s}=n.value;x(s.length===e.entries.length,"Shape");let o=e.entries.map((i,a)=>{let c=s[a];if(c?.
kind==="Refused")return Ar(c.value);x(c?.kind==="Committed","Shape");let l=c.value;x(l.stream===i.stream&&l.entry===d0(r.group,i),"Receipt"),x(l.class===rn(i.entry.content)&&l.author===It(i.entry),"Re\
ceipt"),x(!A0(l)||i.entry.content.kind==="Decline","Receipt");let f=r.tenures[l.tenure];return x(f,"Receipt"),{...Ct(l),position:Ae(f,l.position)}});return{statement:n,results:o}}function Mn(r,e,t){x(
t.kind==="Verdicts","Shape");let n=Hr(r,b.ask(e),t.value),{heads:s,verdicts:o}=n.value;return x(s.length===0&&o.length===1,"Shape"),{statement:n,verdict:o[0]}}function Lc(r,e,t){let{statement:n,verdict:s}=Mn(
r,e,t);return x(s?.kind==="Refused"||s?.kind==="Handoff","Shape"),{statement:n,verdict:s}}function Ic(r,e,t){x(t.kind==="Verdicts","Shape");let n=Hr(r,b.ask(e),t.value);return x(n.value.verdicts.length===
0,"Shape"),{statement:n}}function fd(r){return{kind:"Check",value:b.heldHeads(r.map(({id:e})=>e).sort())}}function E0(r,e,t,n){x(n.kind==="Verdicts","Shape");let s=Hr(r,b.ask(e),n.value),[{heads:o,verdicts:i},
{operation:a}]=[s.value,e];return i.length===0?{statement:s,heads:o}:(x(o.length===0&&i.length===1&&i[0]?.kind==="Current","Shape"),x(a.kind==="Check"&&a.value===fd(t).value,"Shape"),{statement:s,heads:t})}
function A0({state:r}){return r===be}function li({verdicts:r}){return r.flatMap(e=>e.kind==="Committed"&&!A0(e.value)?[e.value]:[])}function dr({value:r}){return[...r.heads,...li(r).map(e=>Ct(e))]}function O0(r,e,t){let[{operation:n},{statement:s,verdict:o}]=[e,Mn(r,e,t)];x(n.kind==="Own"&&o?.kind==="Own","Shape");let[i,a]=[o.value,n.from+BigInt(E.ownSlots)];return x(i.every(([c],l)=>c>(i[l-1]?.[0]??
n.from-1n)&&c<a),"Shape"),{statement:s,own:i}}function ud({reader:r,requester:e},t){return[...r.heads.values(),...e.ledger.receipts.all()].filter(s=>s.tenure>t)}function fi(r,e,t){let{directory:n,reader:s}=r,o=n.chain?.rival(e),i=o&&n.chain?.contest(
o.chain);if(i==="Loses")return;if(!o||i==="Wins")return void n.learn(e);if(n.evidence=o.evidence,!t)return;let a=o.evidence?ud(r,o.signer.number):[];n.take(o.chain,e.card);for(let c of a)s.giveUp(c,0n);
if(a.length>0)throw new Fe(o.evidence)}var ro=120,dd=12;function ui({kind:r}){return r==="Message"?r:["Ban","Kick","Purge","Retract","Revoke"].includes(r)?"Removal":"Other"}function Cc(r){return ui(r)!=="Removal"&&!["Join","Accept","SetHom\
e"].includes(r.kind)}function _c(r){return!Jt(r)&&!Dt(r)&&r.kind!=="Create"}function Pr({content:r,annex:e}){return Jt(r)?null:e.turn}function no(r,e,t){return e.kind==="Message"?r:t.toString(16).padStart(
dd,"0")+r.slice(dd)}function R0(r,e,t){let n=r-le(r)===t.position-le(t.position),s=Number.parseInt(e.slice(0,dd),16);return r>t.position&&(n||s>=t.time+ro)}function T0({author:r,content:e},{author:t,content:n}){
let s=(...c)=>c.includes(e.kind),[o,i]=["user"in e&&e.user,"key"in e&&e.key];if((s("Leave")?r===t:(s("Kick","Ban")||I0(e))&&o===t)&&(n.kind==="Invite"||n.kind==="Offer"))return!0;switch(n.kind){case"B\
an":return s("Unban")&&o===n.user;case"Unban":return s("Ban","Unban")&&o===n.user;case"Kick":return s("Join","Accept")?r===n.user:(s("Offer","PassOwnership")||e.kind==="SetRole"&&e.role==="Moderator")&&
o===n.user;case"Offer":return s("Revoke")?i===n.user:s("Decline","Leave")?r===n.user:s("Kick","Ban")&&o===n.user;case"SetRole":return(s("SetRole","PassOwnership")||n.role==="Moderator"&&s("Kick","Ban"))&&
o===n.user;case"Revoke":return s("Invite")&&i===n.key||s("Offer")&&o===n.key;case"Invite":case"PauseInvite":case"RateInvite":return s(n.kind,"Revoke")&&i===n.key;case"Set":return e.kind==="Set"&&M0(e.
value)===M0(n.value);case"SetName":case"SetHome":return s(n.kind,"SetProfile","Join")&&r===t;case"SetProfile":return s("SetName","SetHome","SetProfile","Join")&&r===t;case"Leave":return s("Join","Acce\
pt")&&r===t;case"Create":return s("Leave")&&r===t;case"Decline":return s("Offer")&&o===t;default:return!1}}function L0(r,e){return(r.kind==="Kick"||I0(r)||Dt(r))&&e.kind!=="PassOwnership"}function I0(r){
return r.kind==="SetRole"&&r.role==="Member"}function M0(r){return r.kind==="Key"?`Key ${r.name}`:r.kind==="Rule"?`Rule ${r.value.kind}`:r.kind}var Rn=0;function C0(r,e){return r==="StaleChain"&&e?"Renew":["NoSuchTarget","WrongKey"].includes(r)&&e?"Sign":["DeadlinePassed","Unsettled"].includes(r)?"Keep":r==="DeadlineTooFar"||r==="WrongTurn"?"\
Sign":"Fail"}function Bc(r){return!["DeadlinePassed","NotMember","Unsettled"].includes(r)}function _0(r,e){return e>1?"Split":r==="Length"||r==="Circles"?"Fail":"Keep"}var B0=["Lost","Doubtful","Unsee\
n","Kept"];function N0(r,e,t){return!r||e===!1?"Lost":e?"Kept":t?"Doubtful":"Unseen"}function fs(r,e){return e!==null&&String(se(gr,r))===String(se(gr,e))}function H0(r,e,t){return e<=r?"Keep":t?"Sign":
"Fail"}function P0(r){let e=r.findIndex(([t,n])=>t!==r[0]?.[0]||n!==r[0][1]);return e<0?r.length:e}function U0(r,e){return(Number(r.isDiscarded)-Number(e.isDiscarded)||r.signings-e.signings||r.changes-
e.changes)>0}var u1=ue({Waiting:{},Sent:{record:S,position:_},Refused:{refusal:pa},Unknown:{},Lost:{},Discarded:{},OverQuota:{quota:nu}}),d1=O({position:_,time:C,stream:S,record:S}),hd={id:xe,number:_,signings:C,changes:C,
stream:S,authorHash:S,since:_,lastDeadline:C,status:u1,addressed:H(St)},D0=O({...hd,isPlain:De,kind:xt("Message","Removal","Other"),unanswered:H(_),intent:H(gr),landings:R(d1),isMoot:De,judged:H(S),isTold:De}),
us={addressed:null,intent:null},Nc={...us,status:{kind:"Discarded"}},pd={unanswered:null,intent:null,landings:[],isMoot:!1,judged:null,isTold:!1};function Hc(r,e){let{stream:t,entry:n}=e,s=It(n);return{
...pd,id:r??s,number:0n,signings:0,changes:0,stream:t,authorHash:s,since:0n,lastDeadline:n.deadline,status:{kind:r===null?"Unknown":"Waiting"},addressed:e,isPlain:r===null,kind:ui(n.content)}}var Tn=({
isPlain:r,id:e})=>`${Number(r)}${e}`,kt=({status:r})=>r.kind==="Waiting",Ln=({addressed:r})=>r?.entry.deadline??Rn,ds=r=>Ln(r)!==Rn,nn=r=>st(r)?.kind==="Create";function st({addressed:r,intent:e}){return r&&
(e??r.entry.content)}function hs({status:r,isMoot:e,isTold:t}){return!["Waiting","Sent","Discarded"].includes(r.kind)&&!e&&!t}function Pc(r){let e=st(r);return e?.kind==="Message"?e.body.length:e?.kind===
"Purge"?16*e.ranges.length:e?.kind==="Set"&&e.value.kind==="Key"?e.value.value?.length??0:0}function br({addressed:r}){return{unanswered:null,addressed:!r||r.entry.deadline===Rn?r:{...r,entry:{...r.entry,
deadline:Rn}}}}function F0({stream:r,entry:e},t){let n={...e.annex,covers:e.annex.covers.map(()=>null)};return{unanswered:null,addressed:{stream:r,entry:{...e,content:t,annex:n,deadline:Rn}}}}function Uc({
addressed:r}){return r?.entry.content.kind!=="Ban"?{isMoot:!0}:F0(r,{kind:"Kick",user:r.entry.content.user})}function Dc({addressed:r}){if(r?.entry.content.kind!=="Join")return{...us,isMoot:!0};let{content:e}=r.
entry;return e.profile.name?F0(r,{...e,profile:{...e.profile,name:""}}):{}}function Fc({status:r},{position:e,stream:t,record:n}){return r.kind==="Discarded"?{}:{status:{kind:"Sent",record:n,position:e},
stream:t,isTold:!1}}function di(r,e){let{position:t,stream:n,record:s}=e;return r.some(o=>o.position===t&&o.stream===n&&o.record===s)?r:[...r,e].sort((o,i)=>Number(o.position-i.position))}function q0(r,e){
let t=({status:a,signings:c,changes:l})=>({isDiscarded:a.kind==="Discarded",signings:c,changes:l}),[n,s]=U0(t(r),t(e))?[r,e]:[e,r],o={...n,number:e.number};o.authorHash===s.authorHash&&(o={...o,landings:s.
landings.reduce(di,o.landings),isMoot:o.isMoot||s.isMoot},s.isMoot&&!s.addressed&&(o={...o,...us}));let i=a=>[a.number,a.signings,a.changes,a.status.kind,a.addressed?.entry.signature,Ln(a),a.unanswered,
a.landings.length,a.isMoot,a.judged,a.isTold].join();return i(o)===i(r)?r:o}var h1={ReadOnly:"read_only",SlowS:"slow_s",NoCircles:"no_circles",Guarded:"guarded",Heir:"heir",Closed:"closed"};function qc(r,e){let{content:t,version:n}=e;if(t.kind==="Create")return{...r,guarded:n>=
ot};if(t.kind==="Set"&&t.value.kind==="Rule"){let{kind:o,value:i}=t.value.value;return{...r,[h1[o]]:i}}return r.heir&&(t.kind==="PassOwnership"||_r(e)===r.heir)?{...r,heir:null}:r}function p1(r){if(r.
kind!=="Set")return["Message","Create","Join","SetName","SetProfile","Invite","Offer","Accept"].includes(r.kind);let{kind:e,value:t}=r.value;return e==="Name"||e==="Topic"||e==="Key"&&t!==null}function md(r){
return r.kind!=="Purge"?r.kind==="Set"&&r.value.kind==="RetentionS":r.ranges.reduce((e,{start:t,end:n})=>e+le(n)-le(t),0n)>E.purgePositions}function jc(r){return r.kind!=="Set"?r.kind==="SetRole"||r.kind===
"PassOwnership":r.value.kind==="Rule"&&["Guarded","Heir","Closed"].includes(r.value.value.kind)}function j0(r,e,t){return r.closed&&p1(e)?"GroupClosed":r.read_only&&t==="Member"&&e.kind==="Message"?"R\
eadOnly":r.guarded&&t!=="Owner"&&md(e)?"Guarded":null}function K0({content:{kind:r},annex:e}){return r==="Message"||["Join","SetName","SetProfile"].includes(r)&&e.covers[0]?.kind==="Salt"}function $0(r,e){return r.find(It(e.entry))??r.push(Hc(null,e))}var gd=r=>r.isPlain&&r.landings.length===0,W0=({addressed:r},{entry:e})=>r?.entry.signature===e.signature;function G0(r,e,t){let n=$0(r,
e);if(!gd(n)||n.unanswered!==null&&W0(n,e))return!1;let[s,o]=[e.entry.deadline,n.signings+1];return r.change(n,{status:{kind:"Unknown"},unanswered:t,addressed:e,lastDeadline:s,signings:o}),Kc(r,e.entry),
!0}function Kc(r,e){let t=r.retractedBy(e);t&&r.change(t,Dc(t))}function V0(r,e,t){let n=r.find(It(e.entry));n&&gd(n)&&W0(n,e)&&Bc(t)&&r.change(n,{...us,status:{kind:"Refused",refusal:t},unanswered:null})}
function hi(r,e,t,n){let s=$0(r,e);z0(r,s,t),Z0(r,e,n,o=>o.position<(s.landings[0]??t).position),Wc(r,e.stream,e.entry.content)}function z0(r,e,t){let n=di(e.landings,t),s=gd(e)?t.position:Ve(e.since,
t.position);n!==e.landings&&r.change(e,{...Fc(e,t),landings:n,since:s,unanswered:null})}function X0(r,e,t,{streams:n,refusals:s},o){for(let[i,a]of t.entries()){let{stream:c}=a,l=n.find(({state:d})=>d.
head.stream===c);if(!l)continue;let[f,u]=[l.member.joined,l.member.joined_at];s[i]===null?hi(r,a,{position:f,time:u,stream:c,record:e.current.record},o):r.changeAll(d=>d.stream===c&&st(d)?.kind==="Lea\
ve"&&{isMoot:!0}),r.trim()}}function Y0(r,e,{streams:t}){r.changeAll(n=>{let{isTold:s,status:o,stream:i}=n;return s&&o.kind==="Refused"&&o.refusal==="AlreadyMember"&&["Join","Accept"].includes(st(n)?.
kind??"")&&!t.some(({state:a})=>a.head.stream===i)&&!r.all().some(a=>[e,i].includes(a.stream)&&st(a)?.kind==="Leave")&&{isTold:!1}})}function $c(r,e,t,n,s){for(let{stream:o,position:i,header:a,entry:c}of n){
let l=!c||c.author===e?r.find(a.author):void 0,f=t?.tenures[a.tenure];if(l&&f&&z0(r,l,{position:i,time:a.time,stream:o,record:f.record}),l&&(!c||is(c))&&r.change(r.latest(l)??l,Dc(l)),!c)continue;Wc(r,
o,c.content);let u=l?.landings[0];Z0(r,{stream:o,entry:c},h=>!t||s(h),h=>u?h.position<u.position:R0(i,c.salt,h)),!(u||c.author!==e)&&(Kc(r,c),m1(r,{stream:o,entry:c},i))}}var J0=({addressed:r},e)=>r!==
null&&T0(e,r.entry);function Z0(r,{stream:e,entry:t},n,s){rn(t.content)==="State"&&r.changeAll(o=>o.stream!==e||!J0(o,t)||!o.landings.slice(0,1).some(s)?!1:o.addressed!==null&&L0(o.addressed.entry.content,
t.content)&&n(o)?o.kind==="Removal"&&{kind:"Other"}:Uc(o))}function Q0(r,e){let t=({number:n,stream:s,status:o,addressed:i})=>n>e.number&&s===e.stream&&o.kind==="Unknown"&&i!==null&&J0(e,i.entry)&&!fs(
i.entry.content,st(e));return e.landings.length>0&&r.all().some(t)}function m1(r,{stream:e,entry:t},n){let s=b.salt(t.salt);r.changeAll(o=>{let i=o.stream===e?st(o):null;return i?.kind==="Retract"&&i.
salt_hash===s&&i.position!==n&&{intent:{...i,position:n},judged:null}})}function g1(r,e){return r.kind==="Purge"||r.kind==="Missing"?r.ranges.some(({start:t,end:n})=>t<=e&&e<n):r.kind==="Retract"?r.position===
e:r.kind==="Expire"&&e<r.before}function Wc(r,e,t){rn(t)==="Purge"&&Gc(r,e,(n,{kind:s})=>g1(t,n)&&(s==="Message"||oi(t,le(n))))}function eg(r,e){Gc(r,e,(t,{addressed:n})=>n!==null&&K0(n.entry))}function Gc(r,e,t){
r.changeAll(n=>n.addressed!==null&&(n.kind==="Message"||n.addressed.entry.annex.covers.some(Boolean))&&n.landings.some(o=>o.stream===e&&t(o.position,n))&&Dc(n))}var tg=r=>ds(r)||r.landings.length>0;function rg({streams:r},e){return r.find(({state:t})=>t.head.stream===e)}function ng({storedMember:r,numbering:e},t){return r.floor<=e.index(t)}var Vc=class{parts;searched=new Map;constructor(e){
this.parts=e}async review(e){let{keeper:t,reader:n,directory:s}=this.parts,o=e.due().length>0||e.isUnsure||[...e.queues().values()].flat().some(tg);o&&await t.persist();let i={breaks:s.breaks,hasSnapshot:o,
searched:new Set,failures:[]};if(!o)return i;let a=await n.probe($());if(i.breaks!==s.breaks)return this.review(e);this.parts.requester.fates.reviewed=i.breaks;for(let c of e.due())this.takeUp(c,a);for(let[
c,l]of e.queues()){let f=l.filter(tg);try{f.length>0&&await this.search(c,f,a,i.breaks);for(let{authorHash:u}of f)i.searched.add(u)}catch(u){if(u instanceof te)throw u;i.failures.push(u)}}return i}takeUp(e,t){
let{record:n,chain:s,fates:o}=this.parts.requester,i=o.of(e)==="Doubtful"?"Unknown":"Lost",a=this.isInDoubt(e,rg(t,e.stream))?i:"Waiting";n.change(e,{status:{kind:a},judged:s?.current.record??null,isTold:e.
isTold&&e.isPlain})}isInDoubt(e,t){let n=st(e)?.kind;return n==="Message"?this.parts.user.asksBeforeRepeating:n==="Purge"||n==="Retract"?!1:!n||t!==void 0&&!ng(t,e.since)}async search(e,t,n,s){let{reader:o,
requester:i}=this.parts,a=rg(n,e);if(a&&(await this.readFor(e,t,s),a=await o.read(e,{kind:"From",start:0n,count:0},$())),s!==i.breaks)return;let{record:c,fates:l}=i;l.settle();for(let f of t){let u=c.
latest(f);if(!u||!kt(u)||u.signings!==f.signings)continue;let d=st(u);if(u.isMoot||!d||Q0(c,u)){let m=!u.isMoot&&d?.kind==="Ban";c.change(u,m?Uc(u):{status:{kind:"Lost"},isMoot:!0});continue}let h=Dt(
d)?0:Ln(u),p=H0(h,n.statement.value.time,this.isWhole(u,a));p!=="Keep"&&c.change(u,p==="Sign"?br(u):{status:{kind:"Unknown"},isTold:!1})}}isWhole(e,t){let n=st(e)?.kind;return t?e.unanswered===null||ng(
t,e.unanswered):n==="Join"||n==="Accept"?!0:n==="Create"?!e.isPlain:e.unanswered===null&&this.parts.requester.fates.of(e)==="Lost"}async readFor(e,t,n){let{reader:s,requester:o}=this.parts,{record:i,fates:a}=o,
c=t.some(({isPlain:m})=>m)?i.all():[],l=[...t,...c.filter(m=>m.stream===e&&a.isDue(m))],f=({authorHash:m,since:g,addressed:y})=>{let w=this.searched.get(m);return w?.breaks===n&&w.stream===e?w.next:Ve(
g,(y&&i.retractedBy(y.entry)?.unanswered)??g)},u=l.map(f).reduce(Ve),d=l.filter(({landings:m})=>m.length>0),h=d.length>0?1/0:Math.max(...l.map(Ln)),p=l.every(({kind:m})=>m==="Message");for await(let m of s.
pages(e,u,2n**64n-1n,$(),{ofMessages:p}))if($c(i,o.userKey,n===o.breaks?o.chain:null,m,a.isKept),u=(m.at(-1)?.position??u-1n)+1n,m.some(({header:g})=>g.time>h))break;for(let m of this.searched.keys())
i.find(m)||this.searched.delete(m);for(let{authorHash:m}of d)this.searched.set(m,{breaks:n,stream:e,next:u})}};var so=2n**64n-1n;function At(r){return{kind:"Before",end:so,count:r}}function sg(r){return{kind:"MessagesBefore",start:0n,end:so,count:r}}function ps({kind:r}){return r==="From"||r==="MessagesFrom"}function pi({
kind:r}){return r==="MessagesFrom"||r==="MessagesBefore"}function og({kind:r}){return r==="MessagesBefore"}function wd(r,e){let t="start"in r?{...r,start:e(r.start)}:r;return"end"in t?{...t,end:e(t.end)}:
t}function oo(r,e,t){let n=a=>a<e?e:a>t?t:a,[s,o]=[wd(r,n),BigInt(Math.min(r.count,E.slots))];if(s.kind==="From")return{start:s.start,end:n(s.start+o)};if(s.kind==="Before")return{start:n(s.end-o),end:s.
end};let i=ps(r)?s.start:s.end;return o===0n||s.end<s.start?{start:i,end:i}:s}function ig(r,e,t){let n=Math.min(r.count,E.slots);return e-t>=n+E.pageOthers?0:Math.max(n-t,0)}var w1=8,yd=class extends Error{position;name="NotPurged";constructor(e){super(`nothing was purged: position ${e} holds an application key, or a name or a topic from 0.4.0 or before, which no purge ca\
n take`),this.position=e}};async function ag({reader:r},e,t){let n=t.filter(({start:s,end:o})=>o===s+1n).map(({start:s})=>s);for(;n.length>0;){let s=n.splice(0,w1),o=await Promise.all(s.map(i=>r.read(
e,{kind:"From",start:i,count:1},$()))).catch(()=>null);if(!o)return;for(let{position:i,entry:a}of o.flatMap(({page:c})=>c))if(s.includes(i)&&a&&a0(a))throw new yd(i)}}async function zc(r,e,t){let[n,s]=[
r.requester.losses.numbering(e),[]];for(let o of t)for(let i of n.survivors(o))i.end-i.start===1n&&o.end-o.start>1n&&await y1(r,e,i.start)||s.push(i);return s}async function y1({reader:r},e,t){let{page:[
n],state:s,member:o}=await r.read(e,{kind:"From",start:t,count:1},$());if(n?.position!==t)return t<o.floor;if(!n.entry?.annex.covers.some(Boolean))return!1;let{author:i}=n.entry;return(await r.members(
e,[i],$())).get(i)?.naming?.position===t||s.settings.namings.some(c=>c?.position===n.index)}function mi({reader:r,requester:e},t){let n=r.heads.get(t),s=n&&e.chain?.tenures[n.tenure];return s?Ae(s,n.position):0n}async function xd(r,e,t,n){let[{record:s},o]=[r.requester,st(e)];if(!e.addressed||
!o)return;let{signer:i}=e.addressed.entry.annex;if((i.kind==="Certified"?i.value.number:0)<r.user.key.keys.number&&e.landings.length>0&&(o.kind==="Invite"||o.kind==="Offer"))return s.change(e,{status:{
kind:"Lost"},isMoot:!0});let c=x1(r,e)??await b1(r,e.stream,{...e.addressed.entry,deadline:t,content:o});if(n!==r.requester.breaks)return;if("kind"in c)return s.change(e,{status:c,isTold:c.kind==="Los\
t"&&(e.isTold||!e.isPlain)});let[l,f]=[cg(r,e.stream,c),nn(e)?0n:mi(r,e.stream)];s.change(e,{addressed:l,stream:l.stream,authorHash:It(l.entry),intent:c.content===o||fs(c.content,o)?null:o,since:e.signings>
0||e.isPlain?Ve(e.since,f):f,unanswered:f,lastDeadline:t,signings:e.signings+1})}function x1({reader:r,requester:e,directory:t},{isPlain:n,stream:s}){let o=i=>!i.isPlain&&i.stream===s&&e.fates.of(i)===
"Unseen";return n||r.heads.has(s)||!e.record.all().some(o)?null:{kind:"Refused",refusal:r.heads.has(t.group)?"NoAccess":"NotMember"}}function cg({user:{key:r},directory:{group:e}},t,n){let s={...n,annex:{
...n.annex,signer:r.signerOf(n.content,t===e)}},o=s.content.kind==="Create"?tn(e,s):t;return{stream:o,entry:{...s,signature:r.sign(Yt(e,o,s))}}}async function b1(r,e,t){let{requester:n,reader:s}=r,[{chain:o,
record:i},a]=[n,n.losses.numbering(e)],c=o!==null&&a.base>0n&&a.base===Ae(o.current,0n),[{content:l,salt:f},u]=[t,_c(t.content)?o?.epoch??0:null];if(l.kind==="Purge"&&c){if(l={kind:"Purge",ranges:await zc(
r,e,l.ranges)},l.ranges.length===0)return{kind:"Lost"}}else if(l.kind==="Retract"&&c&&!a.has(l.position)){let d=i.retractedBy(t)?.landings.find(h=>a.has(h.position))?.position;if(d===void 0)return{kind:"\
Lost"};l={...l,position:d}}else if(Jt(l)){let d=await n.turnFor(e,l);if(typeof d=="string")return{kind:"Refused",refusal:d};if(["Join","Accept"].includes(l.kind)&&d>(t.annex.turn??-1))return{kind:"Los\
t"};u=d}else if(Dt(l)){let{state:d}=await s.read(e,At(0),$());f=f.slice(0,16)+kc(d.tip.tree.size).slice(16)}return{...t,content:l,salt:f,annex:{...t.annex,turn:u}}}function lg(r,{addressed:e,landings:t},n){
if(!e)return!1;let[{stream:s,entry:o},{chain:i,losses:a}]=[e,r.requester];if(n==="StaleChain")return Pr(o)!==null&&Pr(o)!==i?.epoch;if(n==="WrongKey")return t.length>0&&cg(r,s,o).entry.signature!==o.signature;
let[{content:c},l]=[o,a.numbering(s)];return n!=="NoSuchTarget"||l.base===0n?!1:c.kind!=="Purge"?c.kind==="Retract"&&!l.has(c.position):!fs(c,{...c,ranges:c.ranges.flatMap(f=>l.survivors(f))})}var v1=49152,k1=4,Yc=class{parts;reviewer;constructor(e){this.parts=e,this.reviewer=new Vc(e)}async round(e){let[{requester:t,keeper:n},s]=[this.parts,await this.reviewer.review(e)];await this.signFronts(
e,s);let o=new Set(Xc(e,s).flat().filter(ds));if(await n.persist(),e.isBehind||s.breaks!==t.breaks)return this.parts.hastenOutbox(),[];let i=Xc(e,s).map(l=>fg(l,f=>o.has(f))).values(),a=[],c=async()=>{
for(let l of i)await this.send(l,s.breaks).then(f=>a.push(...f),f=>s.failures.push(f))};if(await Promise.all(Array.from({length:k1},c)),await n.persist(),s.failures.length>0)throw s.failures[0];return a}async signFronts(e,t){
let{requester:n,reader:s}=this.parts,o=a=>t.hasSnapshot||nn(a)||s.heads.has(a.stream);(!n.time.isKnown||![...e.queues().values()].flat().every(o))&&await s.probe($());let i=n.deadline();for(let a of Xc(
e,t))try{for(let c of a.filter(l=>!ds(l)))await xd(this.parts,c,Math.max(i,c.lastDeadline+1),t.breaks)}catch(c){t.failures.push(c)}for(let a of Xc(e,t).flat().filter(ds))n.record.change(a,{unanswered:a.
unanswered??mi(this.parts,a.stream)})}async send(e,t){let[{requester:n,reader:s},[o]]=[this.parts,e];if(!o)return[];await s.makeRoomForReceipt(o.stream,$(),performance.now());let i;try{i=await n.submit(
e.flatMap(({addressed:a})=>a??[]),{signal:$()},!0)}catch(a){if(!(a instanceof wt))throw a;let c=_0(a.quota.kind,e.length);if(c==="Keep")throw a;return c==="Fail"&&n.record.change(o,{status:{kind:"Over\
Quota",quota:a.quota}}),this.send(e.slice(0,e.length>>1),t)}for(let[a,c]of i.entries())typeof c=="string"?await this.noteRefusal(e[a],c,t):this.parts.spotChecks?.noteReceipt({...c,position:le(c.position)});
return i.filter(a=>typeof a!="string")}async noteRefusal(e,t,n){let[{record:s},o]=[this.parts.requester,C0(t,lg(this.parts,e,t))];o==="Renew"?(await xd(this.parts,e,Ln(e),n),this.parts.hastenOutbox()):
o==="Sign"?s.change(e,{...br(e),lastDeadline:t==="DeadlineTooFar"?0:e.lastDeadline}):o==="Fail"&&s.change(e,{...t==="NotMember"?{}:br(e),status:{kind:"Refused",refusal:t},isTold:e.isTold&&t==="NoSuchT\
arget"})}};function fg(r,e){let t=r.findIndex(n=>!e(n));return r.slice(0,t<0?void 0:t)}function Xc(r,{searched:e}){let t=n=>[Ln(n),n.addressed&&ds(n)?Pr(n.addressed.entry):null];return[...r.queues().values()].
map(n=>{let s=0;return fg(n.slice(0,Math.min(P0(n.map(t)),E.entries)),o=>{let i=s<v1;return s+=Pc(o),i&&!o.isMoot&&(o.landings.length===0||e.has(o.authorHash))})})}var S1=32,E1=32;function vd({tenures:r}){return r.flatMap(({loss:e,copied:t})=>t===null?[]:[[e,t]])}var ug=O({edition:C,loss:C,start:_,dates:R(fe(_,C)),rises:R(fe(_,ti))}),bd=r=>Ae({loss:r},0n),ms=class r{edition;loss;start;dates;rises;constructor({
edition:e=0,loss:t,start:n,dates:s=[],rises:o=[]}){[this.edition,this.loss,this.start,this.dates,this.rises]=[e,t,n,[...s],[...o]]}noteDelivery(e,t){this.start=Ve(this.start,e);let n=this.dates.findLastIndex(
([o])=>o<=e),s=this.dates[n];s?.[0]!==e&&(s?.[1]===t&&yr(s[0])===yr(e)?this.dates[n]=[e,t]:this.dates.splice(n+1,0,[e,t]),this.dates.length>S1&&this.dates.splice(this.leastTelling(),1))}leastTelling(){
let e=this.dates.at(-1)?.[1]??0,t=this.dates.slice(2).map(([n,s],o)=>{let[i,a]=this.dates[o],c=Math.floor(Math.abs(s-a)*2**16/(Math.abs(e-a)+1));return yr(i)===yr(n)?c:c+2**48});return t.indexOf(Math.
min(...t))+1}noteRise(e,{commits:t,messages:n}){let s=([a,c])=>a-e||c.commits-t||c.messages-n;if(this.rises.some(a=>s(a)===0n))return;this.rises.splice(this.rises.findLastIndex(a=>s(a)<0n)+1,0,[e,{commits:t,
messages:n}]);let[o,i]=this.rises;o&&i&&this.rises.length>E1&&this.rises.splice(0,2,[i[0],o[1]])}fallTo(e){let[t]=this.rises.splice(this.rises.findLastIndex(([n])=>n<=e)+1);return t&&this.edition++,t}hasMet({
start:e,end:t}){return this.dates.some(([n])=>e<=n&&n<t)}settleShown(e,t){let n=[{start:0n,end:t.position(0n)},{start:bd(e+1),end:bd(yr(this.dates.at(-1)?.[0]??0n)+1)}].filter(s=>this.hasMet(s));return this.
dates=this.dates.filter(([s])=>t.has(s)),[this.loss,this.edition]=[e,this.edition+1],n}settleUnseen(e){let t=c=>c===0||e.some(([l])=>l===c),n=t(this.loss)?this.loss:0,s=([c,l])=>t(yr(c))&&e.every(([f,
u])=>f<=Math.max(yr(c),n)||l<u),o=this.dates.findIndex(c=>!s(c)),i=o<0?void 0:this.dates.splice(o).at(-1);[this.loss,this.edition]=[e.at(-1)?.[0]??0,this.edition+1];let a=this.dates.at(-1);return i&&{
start:a?a[0]+1n:this.start,end:bd(yr(i[0])+1)}}merged(e){let t=e.edition-this.edition||e.loss-this.loss;if(t!==0)return t>0?new r(e):this;this.start=Ve(this.start,e.start);for(let n of e.dates)this.noteDelivery(
...n);for(let n of e.rises)this.noteRise(...n);return this}};var A1=1024,gs=class{streams=new Map;left=new Map;trails=new Map;constructor(e){if(!e)return;let t=e.saved();for(let[n,s]of[...t.left,...t.cursors])this.set(n,s);this.mergeTrails(t.trails)}get isResumed(){
return this.streams.size+this.left.size>0}get count(){return this.streams.size}get(e){return this.streams.get(e)}progress(e){return this.streams.get(e)??this.left.get(e)}set(e,t){if(t===this.progress(
e)||(this.left.delete(e),t&&!t.isLeft?this.streams.set(e,t):this.streams.delete(e),!t?.isLeft))return;this.left.set(e,t);let[n]=this.left.keys();if(n&&this.left.size>A1)for(let s of[this.left,this.trails])
s.delete(n)}rewind(e,t,n){this.set(e,os(this.progress(e),t,n))}mergeTrails(e){for(let[t,n]of e)this.trails.set(t,this.trails.get(t)?.merged(n)??new ms(n))}saved(){return{cursors:[...this.streams],left:[
...this.left],trails:[...this.trails]}}},kd=class extends gs{kept;bases=new Map;handling=null;loss=0;constructor(e){super(e),this.kept=e}trailsOf(e,t){return[this.trails,this.kept.trails].map(n=>{let s=n.
get(e)??new ms({loss:this.loss,start:t});return n.set(e,s),s})}noteDelivery(e,t){for(let n of t[0]?this.trailsOf(e,t[0].position):[])for(let{position:s,header:o}of t)n.noteDelivery(s,o.time)}confirmLosses(){
this.kept.mergeTrails(this.trails)}move(e,t){this.bases.has(e)||this.bases.set(e,this.progress(e)),this.set(e,t)}confirm(){let{bases:e,handling:t,kept:n}=this;for(let[s,o]of e){let i=t?.stream===s,a=i?
os(this.progress(s),t.position):this.progress(s);n.set(s,td(o,n.progress(s),a)),i?e.set(s,a):e.delete(s)}}rewind(e,t,n){super.rewind(e,t,n),this.bases.has(e)&&this.bases.set(e,os(this.bases.get(e),t,n))}},
io=class{kept=new gs;released=new gs;session=null;isCleared=!1;rewinds=new Map;openSession(){return this.confirm(),this.isCleared=!1,this.session=new kd(this.kept),this.session}confirm(){this.session?.
confirm()}clear(){[this.kept,this.isCleared]=[new gs,!0]}rewind(e,t,n=t){this.rewinds.set(e,os(this.rewinds.get(e),t,n)??{commits:n,messages:t});for(let s of[this.kept,this.released,this.session])s?.rewind(
e,t,n)}renumber(e,t){for(let n of[this.kept,this.released,this.session])n?.rewind(e,t,t)}merge(e,t){for(let[s,o]of t?.ours??[])this.renumber(s,o);let n=this.isCleared?[this.released]:[this.kept,this.released];
for(let[s,o]of[...e.left.map(([i,a])=>[i,ri(a)]),...e.cursors]){let[i,a]=[this.rewinds.get(s),t?.theirs.get(s)],c=a===void 0?o:os(o,a),l=i===void 0?c:os(c,i.messages,i.commits);for(let f of n)f.set(s,
td(void 0,f.progress(s),l))}for(let s of n)s.mergeTrails(e.trails)}release(){this.released=new gs(this.kept)}saved(e="kept"){return{...this[e].saved(),isResumed:this[e].isResumed}}};function dg(r,e,t){let{statement:n,verdict:s}=Mn(r,e,t);return x(e.operation.kind==="Homes"&&s?.kind==="Homes"&&s.homes.every(Vt),"Shape"),{statement:n,verdict:s}}function hg(r,e,t){let[{operation:n},
{statement:s,verdict:o}]=[e,Mn(r,e,t)];return x(n.kind==="HandOff","Shape"),x(o?.kind==="Handoff"||o?.kind==="Attempt"&&n.attempt===null,"Shape"),{statement:s,verdict:o}}function O1(r){if(!(r instanceof te&&zt(r.errors).some(e=>Ze(e,"Unavailable"))))throw r;return{kind:"Problem",value:{kind:"Busy",retry_after_ms:0}}}async function ft(r,e,t,n){let s=e.kind==="Reopen",o="\
no answer",i=async c=>{for(let l=1;;l++){let f=await r.call(e,{signal:c,isErrand:s}).then(({first:u})=>u,O1);if(f.kind===t)return f;if(o=f.kind==="Problem"?Js(f.value):new Le("Shape"),f.kind!=="Proble\
m"||f.value.kind!=="Busy")return null;await Lt(Math.min(f.value.retry_after_ms,En)+ns(l),c)}},a=await it(c=>[i(c)],n,$());if(a)return a;throw o instanceof Ne||o instanceof ur?o:new te([new Je(r.addresses.
join(),o)])}var M1=8;async function Jc(r,e,t){for(let n=0n,s=1;;s++)try{return void await ft(r,e(n),"Done",t)}catch(o){if(!(o instanceof Ne&&o.problem.kind==="Overtaken"&&s<M1))throw o;n=o.problem.place}}var Sd=class extends Error{name="ChainFull";constructor(){super(`the group's chain has ${E.records} records, so its server and its owner can no longer change`)}};function Ft({user:r},e){return r.links.
to(e.server,[e])}function Zc({directory:r}){if(!r.authority)throw new te([]);return r.authority}async function hr({directory:r}){return r.chain??r.locate()}async function Zt(r){let{requester:e,directory:t}=r,
{value:n,hangUp:s}=await e.ask({kind:"Homes"},dg,{signal:$()});s();let{homes:o,last:i}=n.answer.verdict;t.expect(0,[...t.hints,...o]);let{chain:a}=n;return a.has(i)||(a=await t.locate()),a.has(i)||(a=
await In(r,Zc(r))),{chain:a,homes:o}}async function In({user:r,directory:e},t,n){let s=n??{kind:"Chain",group:e.group,...e.held};return e.learn((await ft(t,s,"Chain",r.timeLimitMs)).value,t.server)}function ws({
key:r},e){if(e.owner!==r.public)throw new W("NotAllowed");return e}function Qt(r,e){let{first:t,phrase:n}=r.key;if(ws(r,e).provisions.owner_key===t.public)return t;if(!n)throw new Ke("NeedsPhrase");return n.
recovery()}function pg({key:r},e){return r.credential&&{certificate:r.credential,signature:r.sign(e)}}function Qc({key:r},e){if(!r.certificate)return null;if(!r.phrase)throw new Ke("NeedsPhrase");return{
certificate:r.certificate,signature:r.phrase.recovery().sign(e)}}async function Cn(r,e){let{key:t}=r.user;if(!t.certificate||e.provisions.owner_key!==t.public)return e;if(!t.phrase)throw new Ke("Needs\
Phrase");let n=await xs(r,e,{kind:"OwnerKey",value:t.certificate.recovery});return n.current.record===e.current.record?n:e}function ys({group:r,last:e,records:t}){if(t.length>=E.records)throw new Sd;return{
version:pn,group:r,previous:e}}async function xs(r,e,t,n){let s=Qt(r.user,e).signed(b.amendment,{...ys(e),change:t}),o=n?{kind:"Appoint",amendment:s,hint:n}:{kind:"Amend",value:s},i=await In(r,Zc(r),o);
return i.last!==e.last&&await gi(r),i}async function gi({directory:r},e=r.sourceLinks()){let t=n=>r.show(n);await Promise.all(e.filter(({server:n})=>n!==r.chain?.current.server).map(t))}var R1=2e3;async function wi(r){let{user:e,directory:t}=r,[n,s]=[e.key.certificate?.recovery,t.authority];if(!n||!s||!e.protectsOwnership||t.chain?.provisions.owner_key===n)return;let o=await In(r,s);
if(o.provisions.owner_key!==e.key.public)return;if((await xs(r,o,{kind:"OwnerKey",value:n})).provisions.owner_key===e.key.public)throw new W("StaleChain")}async function mg(r,{streams:[e]}){!e||!r.user.
key.certificate||(e.member.keys.recovery===null&&await r.requester.presentKey({signal:$()}),e.member.role==="Owner"&&await wi(r))}async function gg(r,e){r.user.key.certificate&&await it(()=>[mg(r,e).catch(
()=>{})],R1,$())}async function wg(r,e,t){let{key:n,home:s,timeLimitMs:o}=r.user,i=await r.requester.presentKey({signal:$(),limitMs:o}).catch(c=>{if(!(c instanceof gt&&c.block.what==="DeletedGroup"))throw c});
if(i&&i.later!==null)throw new W("WrongKey");if(!i||!i.mayRead&&!t)return;let a=()=>t&&n.credential&&s&&e.write(e.id,{kind:"SetHome",value:s.server});try{i.mayRead||await a();let c=await e.snapshot(),
[l]=c.streams;l&&l.member.profile.home!==s?.server&&await a(),e.outbox.hasten(),await mg(r,c)}catch(c){let l=c instanceof Tt?c.cause:c;if(!(l instanceof gt||l instanceof wt))throw c}}var _n=class r{requester;of;constructor(e,t){this.requester=e,this.of=t}items(){let[{of:e},t]=[this,this.requester.record.all()];if(e==="Outbox")return t.filter(({isPlain:s})=>!s);if(e==="Removals")return t.
filter(({kind:s,landings:o})=>s==="Removal"&&o.length>0);if(e==="Passing")return t.filter(({isPlain:s,kind:o})=>!s&&o!=="Message");let n=s=>!s.isPlain&&nn(s)&&s.landings.some(({stream:o})=>o===e.stream);
return t.filter(s=>Tn(s)===Tn(e)||!e.isPlain&&n(s))}work(){return this.requester.fates.settle(),this.items().filter(kt).length+this.due().length+Number(this.isUnsure)}get isUnsure(){let{fates:e,breaks:t}=this.
requester;return e.reviewed!==t&&this.items().some(n=>e.of(n)==="Unseen")}due(){return this.items().filter(e=>this.requester.fates.isDue(e))}get isBehind(){return this.due().length>0||(this.of==="Outb\
ox"||this.of==="Passing")&&new r(this.requester,"Removals").work()>0}queues(){let{fates:e}=this.requester;e.settle();let[t,n,s]=[new Map,e.lostCircles(),new Set];for(let o of this.items().filter(kt))this.
of!=="Removals"&&!o.isPlain&&!nn(o)&&n.has(o.stream)||(this.of==="Passing"&&o.kind!=="Removal"&&s.add(o.stream),!s.has(o.stream)&&!t.get(o.stream)?.push(o)&&t.set(o.stream,[o]));return t}};var yg=256,yi=class extends Error{item;name="NotSent";constructor(e){super(e?`the outbox could not send it: ${e.failure??"the group under the new key has it"}`:"the outbox has no such item"),this.item=
e}};function xg(r){let{id:e,stream:t,authorHash:n,status:s}=r,[o,i]=[kt(r)||hs(r)?st(r):null,s.kind==="Lost"&&!hs(r)],a={id:e,stream:t,authorHash:n,content:o,position:null,failure:null,isNeedless:i};return r.
isPlain||s.kind==="Discarded"?[]:s.kind==="Waiting"?[{...a,status:"Waiting"}]:s.kind==="Sent"?[{...a,status:"Sent",position:s.position}]:[{...a,status:"Failed",failure:s.kind==="Refused"?s.refusal:s.kind}]}
function T1({status:r,kind:e,addressed:t}){return t!==null&&(r.kind==="Refused"||e==="Message"&&["Lost","Unknown","Sent"].includes(r.kind))}var bg=r=>r instanceof wt||r instanceof Pt,el=class{parts;courier;repeats;problem=null;saved;scope;listeners=new Set;isTelling=!1;isClosed=!1;isInUse=!1;pause=null;constructor(e,t,n){
this.parts=e,this.courier=t,this.repeats=n,[this.saved,this.scope]=[e.requester.record,new _n(e.requester,"Outbox")],this.saved.changed=()=>this.changed()}async add(e,t,n){if(!nt(e,yg))throw new RangeError(
`an id has at most ${yg} bytes`);if(/\p{Cs}/u.test(e))throw new RangeError("an id must not hold half of a surrogate pair");if(!Vs(n))throw new RangeError("the content is beyond the protocol's limits");
if(Jt(n)||Dt(n))throw new RangeError("that content is signed for the stream as it is now, so `write` it");let s=this.saved.get(e);if(s&&T1(s)&&this.parts.requester.fates.mayBeLost(s)&&this.saved.change(
s,{status:{kind:"Waiting"}}),!s){let o=no(Et(16),n,this.parts.requester.deadline()),i=Sc(this.parts.user.key,this.parts.directory.group,t,n,Rn,void 0,o),a=Ie(St,se(St,i));Kc(this.saved,a.entry),this.saved.
add(e,a)}this.wake(),await this.parts.keeper.persist()}async addText(e,t,n){return this.add(e,t,{kind:"Message",content_type:"text/plain",body:kr(n)})}async createCircle(e,t,n="SinceJoin"){return await this.
add(e,be,{kind:"Create",name:t,history:n,profile:{name:"",home:null}}),(await this.landed(e).catch(o=>{if(o instanceof yi&&o.item?.failure==="Lost")return o.item;throw o})).stream}landed(e){return new Promise(
(t,n)=>{let s=()=>{let i=this.get(e);i?.status==="Waiting"&&this.isInUse||(o(),i?.status==="Sent"?t(i):n(new yi(i)))},o=this.onChange(s);this.isInUse=!0,s(),this.start()})}get(e){let t=this.saved.get(
e);return t&&xg(t)[0]}items(){return this.saved.all().flatMap(xg)}onChange(e){return this.listeners.add(e),()=>this.listeners.delete(e)}async retry(e){let[t,n]=[this.saved.get(e),this.get(e)];if(!t||!n||
n.failure&&!n.content)throw new yi(n);return n.failure&&this.saved.change(t,{...n.failure==="Unknown"?br(t):{},status:{kind:"Waiting"}}),this.wake(),this.parts.keeper.persist()}discard(e){let t=this.saved.
get(e);return t&&this.saved.change(t,Nc),this.parts.keeper.persist()}wake(){this.isInUse=!0,this.hasten()}hasten(){this.pause?.abort(),this.start()}async flush(e){let{directory:t,user:n}=this.parts,s=this.
saved.all().filter(c=>!c.isPlain&&kt(c)&&[c.stream,t.group].includes(e));if(s.length===0||!this.isInUse||this.isClosed)return;let o=c=>this.saved.latest(c)?.status.kind!=="Waiting"||bg(this.problem)&&
c.kind!=="Removal",i=()=>{},a=new Promise(c=>{i=this.onChange(()=>s.every(o)&&c(!0))});if(this.hasten(),!await Cr(a,n.timeLimitMs,$()).finally(i))throw this.problem??new te([])}close(){this.isClosed=!0,
this.pause?.abort()}handOn(e){[e.isInUse,this.isInUse]=[this.isInUse,!1],this.changed(),this.pause?.abort()}start(){this.pause||!this.isInUse||(this.pause=new AbortController,queueMicrotask(()=>{this.
run()}))}async run(){let e=()=>this.scope.work()+this.repeats.removals.work();for(let t=0;e()>0&&this.isInUse&&!this.isClosed;){this.pause=new AbortController;let n=this.saved.all().filter(kt);this.problem=
await this.round(t===0).then(()=>null,o=>o),this.changed(),n.some(o=>this.saved.latest(o)?.status.kind!=="Waiting")||e()===0?t=0:await fc(++t,this.pause.signal)}this.pause=null}async round(e){e&&await this.
repeats.reviveRemovals(),await this.repeats.restoreRemovals();try{this.scope.work()>0&&await this.courier.round(this.scope)}catch(t){let n=new _n(this.parts.requester,"Passing");throw bg(t)&&n.queues().
size>0&&await this.courier.round(n),t}}changed(){this.isTelling||(this.isTelling=!0,queueMicrotask(()=>{this.isTelling=!1;for(let e of this.listeners)e()}))}};var L1={BelowFloor:"is from before you last joined, and holds no message or name of yours",Lost:"was lost when the group went on from a copy",PastHead:"is past the stream's head",Withheld:"has been pu\
rged already",NoMessage:"holds no message, name or topic",NotOwn:"was written by someone else"},Ed=class extends Error{position;reason;name="NotRetracted";constructor(e,t){super(`nothing was retracted\
: position ${e} ${L1[t]}`),this.position=e,this.reason=t}};async function Ad(r,e,t,n){Gc(e.record,t,u=>u===n);let{page:s,member:o,state:i,numbering:a}=await r.read(t,{kind:"From",start:n,count:1}),c=e.
fates.moved(t,n,a);if(c!==void 0)return Ad(r,e,t,c);let l=u=>new Ed(n,u);if(n<o.floor){let[u]=await r.own(t,a.index(n));if(!u||a.position(u[0])!==n)throw l("BelowFloor");return{kind:"Retract",position:n,
salt_hash:u[1]}}if(s[0]?.position!==n)throw l(n>a.position(i.head.position)?"PastHead":"Lost");let{entry:f}=s[0];if(!f||is(f))throw l("Withheld");if(f.content.kind!=="Message"&&!f.annex.covers.some(Boolean))
throw l("NoMessage");if(f.author!==e.userKey)throw l("NotOwn");return{kind:"Retract",position:n,salt_hash:b.salt(f.salt)}}function tl(r,e,t){let[{content:n,annex:s},o]=[e,qc(r.rules,e)],[i,[a,c]]=[s.covers[0],r.namings],[l,f]=[i?{position:t,cover:i}:null,n.kind==="Set"?n.value.kind:null],u=o===r.rules?r:{...r,rules:o};switch((n.
kind==="Create"||f==="Name")&&(u={...u,namings:[l,c]}),f==="Topic"&&(u={...u,namings:[a,l]}),a&&oi(n,a.position)&&(u={...u,name:"",namings:[null,c]}),c&&oi(n,c.position)&&(u={...u,topic:"",namings:[u.
namings[0],null]}),n.kind){case"Create":return vg({...u,name:n.name},{kind:"History",value:n.history},t);case"Set":return vg(u,n.value,t);case"Seal":return{...u,seal:t};case"Upgrade":return{...u,format:u.
format+1};case"Loss":{let d=[...u.losses,n.first_lost];return x(d.length<=E.records,"Settings"),{...u,format:Math.max(u.format,ot),seal:null,losses:d}}case"Close":return{...u,closed:n.value};default:return u}}
function vg(r,e,t){switch(e.kind){case"Name":return{...r,name:e.value};case"Topic":return{...r,topic:e.value};case"History":return{...r,full_since:e.value==="Full"?r.full_since??t:null};case"Retention\
S":return{...r,retention_s:e.value};case"KeysOpen":return{...r,keys_open:e.value};case"Rule":return r;case"Key":{let n=new Map(r.keys);return e.value?n.set(e.name,e.value):n.delete(e.name),x(xm(n),"Se\
ttings"),{...r,keys:n}}}}function kg(r,{recovery:e,number:t}){return{recovery:b.appointment([r,e]).slice(0,32),number:t}}function I1({author:r,annex:{signer:e}},t,n,s){let o={recovery:e.kind==="Appointing"?e.value:null,number:0},
i=e.kind==="Certified"?kg(r,e.value):o;return{role:"Member",joined:t,joined_at:n,floor:s,profile:{name:"",home:null},demoted:null,naming:null,keys:i}}function C1(r,e,t,n,s){let[{author:o,content:i,annex:a},
c]=[t,_r(t)],l=(u,d)=>{let h=r.get(u);h&&r.set(u,{...h,...d(h)})};c&&r.delete(c),(i.kind==="Join"||i.kind==="Accept"||i.kind==="Add")&&r.set(i.kind==="Add"?i.user:o,I1(t,n,s,e.full_since??n));let f=a.
covers[0]?{position:n,cover:a.covers[0]}:null;switch(i.kind){case"Join":case"SetProfile":l(o,()=>({profile:i.kind==="Join"?i.profile:i.value,naming:f}));break;case"SetName":l(o,({profile:u})=>({profile:{
...u,name:i.value},naming:f}));break;case"SetHome":l(o,({profile:u})=>({profile:{...u,home:i.value}}));break;case"Certify":case"CertifyAtHome":l(i.user,({profile:u})=>({keys:kg(i.user,i.certificate),...i.
certificate.number>0&&{demoted:n,profile:{...u,home:i.kind==="Certify"?null:u.home}}}));break;case"Close":l(i.value.user,()=>({demoted:n}));break;case"SetRole":l(i.user,({demoted:u})=>({role:i.role,demoted:i.
role==="Member"&&t.version>Sr?n:u}));break;case"PassOwnership":l(o,()=>({role:"Moderator"})),l(i.user,()=>({role:"Owner"}))}}function Sg(r,e,t){let n=e;for(let{entry:o,index:i,header:a}of t)o&&(n=tl(n,
o,i),C1(r,n,o,i,a.time));let s=new Set(t.flatMap(({entry:o})=>o?id(o.content):[]));for(let[o,i]of r)i.naming&&s.has(i.naming.position)&&r.set(o,{...i,profile:{...i.profile,name:""},naming:null})}function Eg(r){
let e=b.mapLeaf(Er),t=(s,o)=>{if(s.length<2)return s[0]?.leaf??be;let i=a=>t(s.filter(({path:c})=>(c>>o&1n)===a),o-1n);return b.mapBranch([i(0n),i(1n)])},n=[...r].map(([s,o])=>({path:BigInt(`0x${b.mapPath(
s)}`),leaf:e([s,as(o)])}));return t(n,255n)}async function Od(r,e,t){let[n,s,o]=[await r.read(t,At(0)),new Map,[]];for await(let{rows:u}of e.list(t,"Roster",$()))for(let d of u)s.set(...d);let{state:i,numbering:a}=await r.read(t,At(0));if(a.parting(
n.numbering)!==null)return Od(r,e,t);let[c,l]=[n.state.tip.tree.size,i.tip.tree.size];for await(let u of r.pages(t,a.position(c),a.position(l)))o.push(...u);if(BigInt(o.length)!==l-c)throw new W("NoAc\
cess");if(Sg(s,n.state.settings,o),Eg(s)!==i.tip.roots.roster)throw new te([new Je("the group's authority",new Le("Rows"))]);return{head:{...i.head,position:a.position(i.head.position)},members:new Map(
[...s].map(([u,d])=>[u,eo(d,a)]))}}var rl=class{addHint(e){if(!Vt(e))throw new RangeError("a hint has 1 to 8 addresses, each as host:port");this.parts.directory.expect(0,[e])}learn(e){return this.parts.directory.learn(e)}async time(){let{
requester:e}=this.parts;return e.time.isKnown||await e.learnTime($()),e.time.guess()}async member(e,t){return(await this.members(e,[t])).get(t)??null}roster(e){return Od(this,this.parts.reader,e)}async create(e){
let[{user:t},[n]]=[this.parts,(await hr(this.parts)).records],s=n?.kind==="Genesis"&&Ac(n.charter.value.salt)||"SinceJoin",o={name:t.name,home:t.home?.server??null};await this.write(this.id,{kind:"Cre\
ate",name:e,history:s,profile:o}).catch(async i=>{if(!(i instanceof W&&i.refusal==="NoAccess")||(await this.snapshot()).streams.length===0)throw i}),await wi(this.parts).catch(()=>{})}async createCircle(e,t="\
SinceJoin"){let{entry:n}=await this.sign(be,{kind:"Create",name:e,history:t,profile:{name:"",home:null}}),s={stream:tn(this.id,n),entry:n},[o]=await this.submit([s]);if(typeof o=="string")throw Lr(s,o);
return s.stream}async invite(e=[this.id],t={}){let{validForS:n=7*86400,uses:s=null}=t;if(e.length<1||e.length>E.entries)throw new RangeError(`a link invites to 1 to ${E.entries} streams`);if(!(n>0&&(s??
1)>0))throw new RangeError("validForS and uses must be more than 0");let o=Zt(this.parts),i=o.then(async()=>Math.min(await this.time()+Math.ceil(n),2**32-1)),c=[...new Set(e)].sort((d,h)=>+(h===this.id)-
+(d===this.id)).map(d=>[d,new Mt]),l=c[0]?.[1].public,f=c.map(([d,{public:h}])=>{let p=i.then(m=>({kind:"Invite",key:h,terms:{expires:m,uses:s}}));return s!==null&&l&&h!==l?this.writer.writeTied(d,l,h,
p):this.writer.writeOnceKnown(d,p)}),u=(await Promise.allSettled(f)).filter(d=>d.status==="rejected");if(u[0])throw u.length<f.length?new es(u[0].reason):u[0].reason;return Ag(this.parts,await o,c.map(
([d,h])=>[d,h.exportSeed()]))}async link(e){return Ag(this.parts,await Zt(this.parts),e)}revoke(e,t){return this.write(e,{kind:"Revoke",key:t})}pauseInvite(e,t,n){return this.write(e,{kind:"PauseInvit\
e",key:t,is_paused:n})}rateInvite(e,t,n){return this.write(e,{kind:"RateInvite",key:t,per_minute:n})}add(e,t){return this.write(e,{kind:"Offer",user:t})}accept(e){return this.write(e,{kind:"Accept"})}decline(e){
return this.write(e,{kind:"Decline"})}leave(e){return this.write(e,{kind:"Leave"})}send(e,t,n){return this.write(e,{kind:"Message",content_type:t,body:n})}async retract(e,t){return this.writer.writeOnceKnown(
e,Ad(this,this.parts.requester,e,t))}async purge(e,t){return this.writer.purge(e,{kind:"Purge",ranges:t})}kick(e,t){return this.write(e,{kind:"Kick",user:t})}ban(e,t){return this.write(e,{kind:"Ban",user:t})}unban(e,t){
return this.write(e,{kind:"Unban",user:t})}setRole(e,t,n){return this.write(e,{kind:"SetRole",user:t,role:n})}set(e,t){return this.write(e,{kind:"Set",value:t})}setName(e){return this.write(this.id,{kind:"\
SetName",value:e})}setHome(){return this.write(this.id,{kind:"SetHome",value:this.parts.user.home?.server??null})}setProfile(e){return this.write(this.id,{kind:"SetProfile",value:e})}};function Ag({user:r,
directory:e},{chain:t,homes:n},s){let{group:o,current:i,last:a}=t,l=[e.card?.value.hint??e.hints.find(({server:u})=>u===i.server)??[],r.homeHint??[],n].flat(),f=l.filter((u,d)=>l.findIndex(({server:h})=>h===
u.server)===d);return ec({group:o,tenure:i.number,hints:f.slice(0,E.hints),invites:s,last:a,web:e.card?.value.web??null})}var nl={alone:1e4,relayed:6e5};function _1({purpose:r,is_relayed:e,answered_ago:t},{standing:n,failing_for:s}){let{alone:o,relayed:i}=nl;return n==="Home"||n==="Authority"||r==="Upkeep"&&(t??1/0)<i?null:
r==="FirstCheck"?o:r==="Check"?Math.min(Math.max(s??i,o),i):e?n==="Former"?null:i:o}function Og(r,e){let[t,n]=[_1(r,e),e.asked_ago??1/0];return t===null||n<t/2?"No":n<t?"Soon":r.is_relayed&&["FirstChe\
ck","Check"].includes(r.purpose)?"One":"Now"}function Mg(r,e){let t=e-r*1e3;return Math.abs(t)<nl.alone?Math.max(t,0):null}function Rg({witness:r,time:e,record:t,path:n,signature:s},o){let i=(c,l)=>b.vouchNode(c<l?[c,l]:[l,c]),a=n.reduce(i,b.vouchLeaf(t));return o.has(t)?[r,b.vouch({witness:r,time:e,root:a}),s]:null}var sl=class{last=null;set(e){this.last={time:e,steadyMs:performance.now(),wallMs:Date.now()}}get isKnown(){let{last:e}=this;if(!e)return!1;let[t,n]=[Date.now()-e.wallMs,performance.now()-e.steadyMs];
return n<6e4&&Math.abs(t-n)<1e4}guess(){let{last:e}=this;return e?Math.floor(e.time+(performance.now()-e.steadyMs)/1e3):ao()}};function ao(){return Math.min(Math.max(Math.floor(Date.now()/1e3),0),2**31)}var B1=1e3,Tg=["Soon","One","Now"],N1=1e4,Lg={least:30,most:3600},Ig=O({first:C,last:C});function Cg({first:r,last:e}){return Math.min(Math.max(e-r,Lg.least),Lg.most)}function H1(r,e){return{first:r?Math.
max(r.first,e-2*Cg(r)):e,last:e}}function P1(r){let e=ao()-r.last;return e>=0&&e<Cg(r)}var xi=class{steadyMs;wallMs;constructor(e=0){[this.steadyMs,this.wallMs]=[performance.now()-e,Date.now()-e]}get elapsedMs(){
return Math.max(performance.now()-this.steadyMs,Math.abs(Date.now()-this.wallMs))}},ol=class{user;directory;hasTakenVouch=!1;asked=new WeakMap;answered=null;constructor(e,t){this.user=e,this.directory=
t}wanted(e,t){let{card:n,held:s}=this.directory,i=(this.user.vouches?this.sourcesDue(e,t,Tg):[]).map(({server:a})=>a).slice(0,Sa);return e==="Direct"?{witnesses:i,held:[s.known,n?.value.serial??0n]}:i.
length>0?{witnesses:i,held:null}:null}askAhead(e,t){this.user.vouches||this.ask(e,t)}async takeStaples(e,t,n,s){let{directory:o}=this;try{s.chain&&t==="Direct"&&o.learn(s.chain,e.server)}catch{}let{chain:i}=o;
if(!i||!this.user.vouches)return;let a=this.sourcesDue(t,n,Tg).flatMap(c=>{let l=s.vouches.find(({witness:d})=>d===c.server),f=l?Mg(l.time,Date.now()):null;if(!l||f===null||f>=(this.asked.get(c)?.at.elapsedMs??
1/0))return[];let u=Rg(l,i);return u?[{source:c,ageMs:f,claim:u}]:[]});if(!(a.length===0||!await Wa(a.map(({claim:c})=>c)))){for(let{source:c,ageMs:l}of a)this.heard(c,l);this.hasTakenVouch=!0}}async wait(e,t,n,s){
this.ask(e,t);let o=this.directory.sourceLinks().flatMap(c=>{let l=this.asked.get(c);return l?.awaited?[{server:c.server,asked:l}]:[]});o.length>0&&await Cr(Promise.all(o.map(({asked:c})=>c.awaited)),
Math.min(B1,n/2),s);let[{silences:i},a]=[this.directory,ao()];for(let{server:c,asked:l}of o.filter(({asked:f})=>f.awaited))l.awaited=null,i.set(c,H1(i.get(c),a));this.answered=new xi}heard(e,t){this.asked.
set(e,{at:new xi(t),isSilent:!1,failingSince:null,awaited:null}),this.directory.silences.delete(e.server)}sourcesDue(e,t,n){let{directory:s}=this,[o,i]=[s.usable,this.user.home?.server??null],a=e==="H\
ome"&&s.isRelay(i),c={purpose:t,is_relayed:a,answered_ago:this.answered?.elapsedMs??null},l=f=>f===i?"Home":f===o?.current.server?"Authority":o?.tenures.some(u=>u.server===f)?"Former":"Other";return[...new Set(
s.sourceLinks())].filter(f=>{let u=this.asked.get(f),d=u?.failingSince?u.failingSince.elapsedMs-u.at.elapsedMs:null,h=u?.at.elapsedMs??null;return n.includes(Og(c,{standing:l(f.server),asked_ago:h,failing_for:d}))})}ask(e,t){
if(!this.directory.usable)return;let n=this.sourcesDue(e,t,["One"]),s=n.splice(Math.floor(Math.random()*n.length),1);for(let o of[...this.sourcesDue(e,t,["Now"]),...s])this.question(o)}question(e){let{
directory:t}=this,[n,s]=[this.asked.get(e),t.silences.get(e.server)],o={at:new xi,isSilent:!0,failingSince:n?.failingSince??null,awaited:null},a=Xt(c=>t.ask(e,{...c,isErrand:!1,isUrgent:!0}),N1,$(),e).
then(({outcome:c})=>{[o.isSilent,o.awaited]=[c==="Silent",null],o.failingSince=c==="Answered"?null:o.failingSince??o.at,c==="Answered"&&t.silences.delete(e.server),e.server!==t.chain?.current.server&&
e.disconnect()});!n?.isSilent&&!(s&&P1(s))&&(o.awaited=a),this.asked.set(e,o)}};var bi=1024,U1={Message:256,Removal:1024,Other:256,Unlanded:256},D1=262144,_g=O({items:R(D0),madeWay:_}),co=class{byKey=new Map;madeWay=0n;end=0n;base=new Set;changed=()=>{};all(){return[...this.byKey.
values()]}get(e){return this.latest({isPlain:!1,id:e})}latest(e){return this.byKey.get(Tn(e))}find(e){for(let t of this.byKey.values())if(t.authorHash===e)return t}retractedBy({author:e,content:t}){return t.
kind==="Retract"?this.find(b.author([e,t.salt_hash])):void 0}add(e,t){let n=this.all().filter(({isPlain:s})=>!s);if(n.filter(kt).length>=bi)throw new RangeError(`${bi} entries are waiting in the outbo\
x already`);if(n.filter(hs).length>=bi)throw new RangeError(`${bi} items of the outbox have failed; retry or discard some`);this.push(Hc(e,t)),this.trim()}push(e){let t={...e,number:this.end++};return this.
byKey.set(Tn(t),t),this.changed(),t}change(e,t){let n=Object.entries(t).some(([i,a])=>e[i]!==a);if(this.latest(e)!==e||!n)return;let s={...e,...t},o=s.signings+Number(kt(e)&&hs(s));this.byKey.set(Tn(e),
{...s,signings:o,changes:o>e.signings?0:e.changes+1}),this.changed()}changeAll(e){for(let t of this.byKey.values()){let n=e(t);n&&this.change(t,n)}}saved(){return{items:this.all(),madeWay:this.madeWay}}noteStored(e){
this.base=new Set(e.map(({authorHash:t})=>t))}merge({items:e,madeWay:t}){let[n,s]=[this.all(),new Map(e.map(i=>[Tn(i),i]))],o=vt((e.at(-1)?.number??-1n)+1n,t);for(let[i,a]of this.byKey){let c=s.get(i);
c?s.set(i,q0(a,c)):this.base.has(a.authorHash)?a.number>=t&&s.set(i,a):(s.set(i,a.number<o?{...a,number:o}:a),o=vt(a.number,o)+1n)}this.noteStored(e),this.byKey=new Map([...s].sort(([,i],[,a])=>Number(
i.number-a.number))),[this.madeWay,this.end]=[vt(this.madeWay,t),vt(this.end,o)],this.trim(),(n.length!==this.byKey.size||this.all().some((i,a)=>i!==n[a]))&&this.changed()}trim(){let e=new Map,t=0;for(let[
n,s]of[...this.byKey].reverse()){if(t+=+!s.isPlain,!s.isPlain&&(kt(s)||hs(s)))continue;let[o,i]=[s.landings.length>0?s.kind:"Unlanded",Pc(s)],a=e.get(o)??{count:0,bytes:0};e.set(o,a),a.bytes+=i;let c=++a.
count>U1[o];(s.isPlain?c:t>bi)?(this.madeWay=vt(this.madeWay,s.number+1n),this.byKey.delete(n)):s.addressed&&(c||i>0&&a.bytes>D1)&&this.byKey.set(n,{...s,...us})}}};var F1=O({record:S,position:_,time:C,addressed:St,bytes:C}),Ng=O({own:R(F1),outbox:R(O(hd))});function Bg({record:r,position:e,time:t,addressed:n}){return{position:e,time:t,stream:n.stream,record:r}}function Hg({
own:r,outbox:e}){let[t,n]=[new co,new Map(r.map(s=>[It(s.addressed.entry),s]))];for(let s of e){let[{status:o,stream:i},a]=[s,n.get(s.authorHash)],c=o.kind==="Discarded"?null:s.addressed??a?.addressed??
null,l=a?[Bg(a)]:[];o.kind==="Sent"&&(l=di(l,{position:o.position,time:a?.time??s.lastDeadline,stream:i,record:o.record}));let f=s.addressed?.entry.deadline?s.since:null,u=c?ui(c.entry.content):"Messa\
ge";t.push({...s,...pd,isPlain:!1,kind:u,addressed:c,landings:l,unanswered:f})}for(let s of r)hi(t,s.addressed,Bg(s),()=>!0);return t.saved()}var Pg=R(fe(C,C));function vi(r,e,t){let n=new Map(r);return e!==null&&n.set(e,Math.max((n.get(e)??0)-1,0)),t!==null&&n.set(t,(n.get(t)??0)+1),[...n].filter(([,s])=>s>0)}var Ug=6,Dg={group:S,chain:Bt,hints:R(Ge)},Fg={...Dg,heads:R(ni),receipts:R(ni),cursors:R(fe(S,ti))},qg={...Fg,isResumed:De,left:R(fe(S,_))},jg={...qg,own:R(S),statements:R(ie(or)),unused:C,silences:R(
fe(B,Ig))},Kg={...jg,left:R(fe(S,ti)),losses:n0},$g=O({...Kg,record:_g,markers:R(Vo),trails:R(fe(S,ug)),unsaved:Pg}),q1=O({...Kg,lists:Ng,markers:R(Vo)}),j1=O(jg),K1={numberings:[],aside:[]},$1=O(qg),
W1=O(Fg),G1=O({...Dg,heads:R(gn),cursors:R(fe(S,_))});function ki({heads:r,receipts:e,own:t,statements:n}){let s=new Map(n.flatMap(a=>dr(a).map(({id:c})=>[`${a.value.tenure} ${c}`,a]))),o=new Set(t),i=a=>({
...a,isOwn:o.has(a.id),statement:s.get(`${a.tenure} ${a.id}`)});return{heads:r.map(i),receipts:e.map(i)}}function Rd(r){return zs.encode(se(fe(ht,$g),[Ug,{...r,unused:0}]))}function il(r){try{let e=zs.
decode(r.trim());if(e[0]===Ug)return Ie($g,e.subarray(1));if(e[0]===5){let{lists:t,...n}=Ie(q1,e.subarray(1));return{...n,record:Hg(t),trails:[],unsaved:[]}}if(e[0]===4)return Wg(Ie(j1,e.subarray(1)));
if(e[0]===3)return Md(Ie($1,e.subarray(1)));if(e[0]===2){let t=Ie(W1,e.subarray(1));return Md({...t,isResumed:t.cursors.length>0,left:[]})}if(e[0]===1){let t=Ie(G1,e.subarray(1)),n=t.chain.records.filter(
({kind:i})=>i==="Handoff").length,s=t.heads.map(i=>({...i,tenure:n})),o=Gg(t.cursors);return Md({...t,heads:s,receipts:[],cursors:o,isResumed:o.length>0,left:[]})}}catch{}throw new RangeError("this is\
 not a saved group, or it is from another version")}function Md(r){return Wg({...r,own:r.receipts.map(({id:e})=>e),statements:[],silences:[],unused:0})}function Wg(r){return{...r,left:Gg(r.left),losses:K1,
record:{items:[],madeWay:0n},markers:[],trails:[],unsaved:[]}}function Gg(r){return r.map(([e,t])=>[e,xr(t)])}var Vg=72,V1=E.deadlineS-60;function zg({homeHint:r},e){let t=[...r?[r]:[],...e.filter(({server:n})=>n!==r?.server)];return{heads:[],homes:t.slice(0,E.mandateHomes),statements:[]}}async function Xg(r,e,t){
let{requester:n,reader:s,directory:o}=r,{value:i,hangUp:a}=await n.ask({kind:"Heads"},Ic,{signal:$()});a();let{heads:c,receipts:l}=ki(s.saved()),f=l.toSorted((g,y)=>(y.statement?.value.time??0)-(g.statement?.
value.time??0)),u=[...c,...f].filter(g=>g.tenure===t&&g.id!==be),[d,h]=[[],new Set],p=E.mandateHeads*Vg;for(let{stream:g,statement:y}of[{stream:o.group,statement:i.answer.statement},...u]){if(y?.value.
tenure!==t||h.has(g))continue;let[w,{length:v}]=[z1(y.value,n.time.guess()),se(ie(or),y)];if(!(!w.includes(g)||v>p)){p-=v;for(let k of w)h.add(k);if(d.push(y)===E.mandateStatements)break}}let m=new Set(
d.flatMap(dr).map(({id:g})=>g));return{...e,statements:d,heads:u.filter(({id:g})=>!m.has(g)).slice(0,p/Vg)}}function z1(r,e){let{heads:t,request:n,tenure:s,time:o}=r,i=n?t.map(({stream:c})=>({stream:c,
time:o})):[],a=li(r).filter(c=>c.tenure===s);return[...i,...a].filter(c=>e<=c.time+V1).map(({stream:c})=>c)}var al=5e3,X1=1024;async function Si(r,e,t){try{return await t()}catch(n){if(n instanceof te&&await Td(r,e))return t();throw n}}async function Td(r,e){let t=r.directory.chain?.current;return t?.server===
e.server&&cl(r,t.number,e,$())}async function Jg(r,e,t){let n=i=>r.requester.learnTime(i),s=async i=>{await cl(r,e,t,i).catch(()=>!1)||await Ld(r,e,t,i)},o=i=>[n(i),s(i).then(()=>n(i))];await Si(r,t,()=>it(
o,1/0,$()))}async function Ld(r,e,t,n){do await Lt(al,n);while(!await cl(r,e,t,n))}async function Zg(r){let{chain:e,card:t}=r.directory,[n,s]=e?.tenures.slice(-2)??[];!n||!s||!t||s.copied!==null||n.server===
s.server||r.directory.isServedAfter(n.number)||await cl(r,s.number,{...t.value.hint,web:t.value.web},$(),r.user.key.public)}async function cl(r,e,t,n,s=null){let{user:o,directory:i}=r,a=i.chain?.tenures[e-
1]?.server;if(!a)return!1;let c=o.cards.get(a)?.value,l=[...c?[{...c.hint,web:c.web}]:[],...i.savedHints],f=async d=>{let h=await Yg(r,o.links.to(a,l),{tenure:e-1,parcel:d,member:s},n);return h?.kind===
"Parcel"?h.value:null},u=s?await f(null):null;if(s&&!u)return!1;for(let d=0;d<X1;d++){let h=await Yg(r,Ft(r,t),{tenure:e,parcel:u,member:s},n);if(h?.kind==="Chain")return i.learn(h.value,t.server).tenures[e]?.
server===t.server;if(h?.kind!=="Parcel"||(u=await f(h.value),!u))break}return!1}async function Yg(r,e,t,n){let s=await hr(r),o={server:e.server,group:s.group,...t},a={kind:"Deliver",value:(t.member?r.
user.key.first:Qt(r.user,s)).signed(b.delivery,o)};return(await it(l=>[e.call(a,{signal:l}).catch(()=>null)],r.user.timeLimitMs+al,n))?.first??null}function ke(r,e){return r<<e|r>>>32-e}function Id(r,e,t,n,s){let o=fu(r,e,!1);if(e&&(yn(o,t)||yn(o,n)))throw new RangeError("output overlapping key or nonce is not supported");if(e&&s&&yn(o,s))throw new RangeError("output overlapping AAD \
is not supported");return o}var Qg=4194304,qt=1/4194304,Y1=1/4294967296;function ew(r,e){let t=0;for(let o=0;o<5;o++){let i=r[e+o]+t;t=Math.floor(i*qt),r[e+o]=i-t*Qg}let n=r[e+5]+t;t=Math.floor(n/1048576),r[e+5]=n-t*1048576;let s=r[e]+t*5;t=Math.floor(s*qt),r[e]=s-t*Qg;for(let o=1;o<
5;o++){let i=r[e+o]+t;t=i>>>22,r[e+o]=i&4194303}n=r[e+5]+t,t=n>>>20,r[e+5]=n&1048575,s=r[e]+t*5,t=s>>>22,r[e]=s&4194303,r[e+1]+=t}function J1(r){let e=r[6],t=r[7],n=r[8],s=r[9],o=r[10],i=r[11],a=20*t,
c=20*n,l=20*s,f=20*o,u=20*i;r[12]=e*e+t*u+n*f+s*l+o*c+i*a,r[13]=e*t+t*e+n*u+s*f+o*l+i*c,r[14]=e*n+t*t+n*e+s*u+o*f+i*l,r[15]=e*s+t*n+n*t+s*e+o*u+i*f,r[16]=e*o+t*s+n*n+s*t+o*e+i*u,r[17]=e*i+t*o+n*s+s*n+
o*t+i*e,ew(r,12)}function Cd(r,e,t){let n=r[0],s=r[1],o=r[2],i=r[3],a=r[4],c=r[5],l=r[6],f=r[7],u=r[8],d=r[9],h=r[10],p=r[11],m=r[12],g=r[13],y=r[14],w=r[15],v=r[16],k=r[17],M=20*f,T=20*u,I=20*d,L=20*
h,q=20*p,D=20*g,F=20*y,Q=20*w,j=20*v,G=20*k;for(let V=0;V<t;V+=8){let A=e[V],P=e[V+1],K=e[V+2],Z=e[V+3],oe=e[V+4],ae=e[V+5],ne=e[V+6],ve=e[V+7];n+=A&4194303,s+=(A>>>22|P<<10)&4194303,o+=(P>>>12|K<<20)&
4194303,i+=K>>>2&4194303,a+=(K>>>24|Z<<8)&4194303,c+=Z>>>14|262144;let He=oe&4194303,Ce=(oe>>>22|ae<<10)&4194303,qe=(ae>>>12|ne<<20)&4194303,Qe=ne>>>2&4194303,dt=(ne>>>24|ve<<8)&4194303,ct=ve>>>14|262144,
Kt=n*m+s*G+o*j+i*Q+a*F+c*D+He*l+Ce*q+qe*L+Qe*I+dt*T+ct*M,jr=n*g+s*m+o*G+i*j+a*Q+c*F+He*f+Ce*l+qe*q+Qe*L+dt*I+ct*T,un=n*y+s*g+o*m+i*G+a*j+c*Q+He*u+Ce*f+qe*l+Qe*q+dt*L+ct*I,qn=n*w+s*y+o*g+i*m+a*G+c*j+He*
d+Ce*u+qe*f+Qe*l+dt*q+ct*L,Ms=n*v+s*w+o*y+i*g+a*m+c*G+He*h+Ce*d+qe*u+Qe*f+dt*l+ct*q,Rs=n*k+s*v+o*w+i*y+a*g+c*m+He*p+Ce*h+qe*d+Qe*u+dt*f+ct*l,Ts=Kt*qt|0,Ls=jr*qt|0,Is=un*qt|0,Cs=qn*qt|0,Of=Ms*qt|0,Mf=Rs*
qt|0,Ki=(Kt&4194303)+Mf*20,$i=(jr&4194303)+Ts,Wi=(un&4194303)+Ls,jn=(qn&4194303)+Is,Se=(Ms&4194303)+Cs,Ee=(Rs&4194303)+Of;n=(Ki&4194303)+(Ee>>>22)*20,s=($i&4194303)+(Ki>>>22),o=(Wi&4194303)+($i>>>22),
i=(jn&4194303)+(Wi>>>22),a=(Se&4194303)+(jn>>>22),c=(Ee&4194303)+(Se>>>22)}r[0]=n,r[1]=s,r[2]=o,r[3]=i,r[4]=a,r[5]=c}function ll(r,e,t,n,s,o=262144){let i=r[6],a=r[7],c=r[8],l=r[9],f=r[10],u=r[11],d=20*
a,h=20*c,p=20*l,m=20*f,g=20*u,y=r[0]+(e&4194303),w=r[1]+((e>>>22|t<<10)&4194303),v=r[2]+((t>>>12|n<<20)&4194303),k=r[3]+(n>>>2&4194303),M=r[4]+((n>>>24|s<<8)&4194303),T=r[5]+(s>>>14|o),I=y*i+w*g+v*m+k*
p+M*h+T*d,L=y*a+w*i+v*g+k*m+M*p+T*h,q=y*c+w*a+v*i+k*g+M*m+T*p,D=y*l+w*c+v*a+k*i+M*g+T*m,F=y*f+w*l+v*c+k*a+M*i+T*g,Q=y*u+w*f+v*l+k*c+M*a+T*i,j=I*qt|0,G=L*qt|0,V=q*qt|0,A=D*qt|0,P=F*qt|0,K=Q*qt|0,Z=(I&4194303)+
K*20,oe=(L&4194303)+j,ae=(q&4194303)+G,ne=(D&4194303)+V,ve=(F&4194303)+A,He=(Q&4194303)+P;r[0]=(Z&4194303)+(He>>>22)*20,r[1]=(oe&4194303)+(Z>>>22),r[2]=(ae&4194303)+(oe>>>22),r[3]=(ne&4194303)+(ae>>>22),
r[4]=(ve&4194303)+(ne>>>22),r[5]=(He&4194303)+(ve>>>22)}function _d(r,e,t,n,s,o){e&=268435455,t&=268435452,n&=268435452,s&=268435452,r.fill(0,0,6),r[6]=e&4194303,r[7]=(e>>>22|t<<10)&4194303,r[8]=(t>>>
12|n<<20)&4194303,r[9]=n>>>2&4194303,r[10]=(n>>>24|s<<8)&4194303,r[11]=s>>>14,o&&J1(r)}function tw(r,e,t,n){ew(r,0);let s=r[0],o=r[1],i=r[2],a=r[3],c=r[4],l=r[5],f=s+5,u=f>>>22;f&=4194303;let d=o+u;u=
d>>>22,d&=4194303;let h=i+u;u=h>>>22,h&=4194303;let p=a+u;u=p>>>22,p&=4194303;let m=c+u;u=m>>>22,m&=4194303;let g=l+u;u=g>>>20,g&=1048575;let y=-u,w=~y;s=s&w|f&y,o=o&w|d&y,i=i&w|h&y,a=a&w|p&y,c=c&w|m&
y,l=l&w|g&y;let v=0;for(let k=0;k<4;k++){v=(k===0?(s|o<<22)>>>0:k===1?(o>>>10|i<<12)>>>0:k===2?(i>>>20|a<<2|c<<24)>>>0:(c>>>8|l<<14)>>>0)+e[k]+Math.floor(v*Y1);let T=v|0;t[n+k*4]=T,t[n+k*4+1]=T>>>8,t[n+
k*4+2]=T>>>16,t[n+k*4+3]=T>>>24}}function Ei(r,e,t,n,s,o=20){let i=r[0],a=r[1],c=r[2],l=r[3],f=e[0],u=e[1],d=e[2],h=e[3],p=e[4],m=e[5],g=e[6],y=e[7],w=s,v=t[0],k=t[1],M=t[2],T=i,I=a,L=c,q=l,D=f,F=u,Q=d,j=h,G=p,V=m,A=g,P=y,K=w,Z=v,oe=k,
ae=M;for(let ve=0;ve<o;ve+=2)T=T+D|0,K=ke(K^T,16),G=G+K|0,D=ke(D^G,12),T=T+D|0,K=ke(K^T,8),G=G+K|0,D=ke(D^G,7),I=I+F|0,Z=ke(Z^I,16),V=V+Z|0,F=ke(F^V,12),I=I+F|0,Z=ke(Z^I,8),V=V+Z|0,F=ke(F^V,7),L=L+Q|0,
oe=ke(oe^L,16),A=A+oe|0,Q=ke(Q^A,12),L=L+Q|0,oe=ke(oe^L,8),A=A+oe|0,Q=ke(Q^A,7),q=q+j|0,ae=ke(ae^q,16),P=P+ae|0,j=ke(j^P,12),q=q+j|0,ae=ke(ae^q,8),P=P+ae|0,j=ke(j^P,7),T=T+F|0,ae=ke(ae^T,16),A=A+ae|0,
F=ke(F^A,12),T=T+F|0,ae=ke(ae^T,8),A=A+ae|0,F=ke(F^A,7),I=I+Q|0,K=ke(K^I,16),P=P+K|0,Q=ke(Q^P,12),I=I+Q|0,K=ke(K^I,8),P=P+K|0,Q=ke(Q^P,7),L=L+j|0,Z=ke(Z^L,16),G=G+Z|0,j=ke(j^G,12),L=L+j|0,Z=ke(Z^L,8),
G=G+Z|0,j=ke(j^G,7),q=q+D|0,oe=ke(oe^q,16),V=V+oe|0,D=ke(D^V,12),q=q+D|0,oe=ke(oe^q,8),V=V+oe|0,D=ke(D^V,7);let ne=0;n[ne++]=i+T|0,n[ne++]=a+I|0,n[ne++]=c+L|0,n[ne++]=l+q|0,n[ne++]=f+D|0,n[ne++]=u+F|0,
n[ne++]=d+Q|0,n[ne++]=h+j|0,n[ne++]=p+G|0,n[ne++]=m+V|0,n[ne++]=g+A|0,n[ne++]=y+P|0,n[ne++]=w+K|0,n[ne++]=v+Z|0,n[ne++]=k+oe|0,n[ne++]=M+ae|0}var sn=Uint32Array.of(1634760805,857760878,2036477234,1797285236),_t=new Uint32Array(8),vr=new Uint32Array(3),Bn=new Uint32Array(4),Z1=Bn.subarray(1),Nn=new Uint8Array(64),$e=new Uint32Array(Nn.buffer),
fw=new Uint8Array(4096),rw=new Int32Array(fw.buffer),on=new Float64Array(18),bs=new Uint32Array(4),Bd=new Uint8Array(16);function ut(r,e){return r[e]|r[e+1]<<8|r[e+2]<<16|r[e+3]<<24}var Q1=4294967294*64;function nw(r){if(r>Q1)throw new Error("arx: counter overflow")}function sw(r,e,t){r.length!==32&&bt(r,32,"arx key");for(let n=0;n<
8;n++)_t[n]=ut(r,n*4);if(t){if(e.length!==24)throw new Error("arx: extended nonce must be 24 bytes");for(let n=0;n<4;n++)Bn[n]=ut(e,n*4);Ei(sn,_t,Z1,$e,Bn[0]),_t[0]=$e[0]-sn[0]|0,_t[1]=$e[1]-sn[1]|0,_t[2]=
$e[2]-sn[2]|0,_t[3]=$e[3]-sn[3]|0,_t[4]=$e[12]-Bn[0]|0,_t[5]=$e[13]-Bn[1]|0,_t[6]=$e[14]-Bn[2]|0,_t[7]=$e[15]-Bn[3]|0,vr[0]=0,vr[1]=ut(e,16),vr[2]=ut(e,20)}else{if(e.length!==12)throw new Error("arx: \
nonce must be 12 or 16 bytes");vr[0]=ut(e,0),vr[1]=ut(e,4),vr[2]=ut(e,8)}}function ow(r,e){let t=r.length,n=t-t%64,s=1;if(n>0)if(Or&&((r.byteOffset|e.byteOffset)&3)===0){let i=_o(r),a=_o(e),c=n/4;for(let l=0;l<
c;l+=16,s++){Ei(sn,_t,vr,$e,s);for(let f=0;f<16;f++)a[l+f]=i[l+f]^$e[f]}}else for(let i=0;i<n;i+=64,s++){Ei(sn,_t,vr,$e,s),Or||No($e);for(let a=0;a<64;a++)e[i+a]=r[i+a]^Nn[a]}let o=t-n;if(o>0){Ei(sn,_t,
vr,$e,s),Or||No($e);for(let i=0;i<o;i++)e[n+i]=r[n+i]^Nn[i]}}function iw(r){let e=r.length,t=0;if(e>=128&&Or){let o=e-e%32;if((r.byteOffset&3)===0)Cd(on,new Int32Array(r.buffer,r.byteOffset,o/4),o/4),
t=o;else{for(;t<o;){let i=Math.min(4096,o-t);fw.set(r.subarray(t,t+i)),Cd(on,rw,i>>>2),t+=i}rw.fill(0)}}let n=e-e%16;for(;t<n;t+=16)ll(on,ut(r,t),ut(r,t+4),ut(r,t+8),ut(r,t+12));let s=e-n;if(s>0){$e.fill(
0,0,4);for(let o=0;o<s;o++)Nn[o]=r[n+o];ll(on,ut(Nn,0),ut(Nn,4),ut(Nn,8),ut(Nn,12))}}function aw(r,e,t,n,s){let o=e?e.length:0,i=Or&&(r.length>=128||o>=128);if(s){for(let a=0;a<4;a++)bs[a]=ut(s,16+a*4)>>>
0;_d(on,ut(s,0),ut(s,4),ut(s,8),ut(s,12),i)}else Ei(sn,_t,vr,$e,0),bs[0]=$e[4],bs[1]=$e[5],bs[2]=$e[6],bs[3]=$e[7],_d(on,$e[0]|0,$e[1]|0,$e[2]|0,$e[3]|0,i);o>0&&iw(e),r.length>0&&iw(r),ll(on,o|0,Math.
floor(o/4294967296)|0,r.length|0,Math.floor(r.length/4294967296)|0),tw(on,bs,t,n)}function cw(r){_t.fill(0),vr.fill(0),Bn.fill(0),$e.fill(0),on.fill(0),bs.fill(0),r&&Bd.fill(0)}function lw(r){return r===
void 0?void 0:bt(r,void 0,"AAD").subarray(0,r.length)}function ek(r){return(e,t,n,...s)=>(Ho(s,!0),{encrypt(o,i){let a=lw(n),c=o.length;nw(c);let l=Id(c+16,i,e,t,a),f=l.subarray(0,c);try{sw(e,t,r);let u=o;
return i&&yn(o,f)&&o.byteOffset<f.byteOffset&&(f.set(o),u=f),ow(u,f),aw(f,a,l,c),l}finally{cw(!1)}},decrypt(o,i){let a=lw(n),c=o.length-16;nw(c);let l=Id(c,i,e,t),f=o.subarray(0,c),u=o.subarray(c);try{
if(sw(e,t,r),aw(f,a,Bd,0),!Ma(u,Bd))throw new Error("invalid tag");let d=f;return i&&yn(f,l)&&f.byteOffset<l.byteOffset&&(l.set(f),d=l),ow(d,l),l}finally{cw(!0)}}})}var uw=Ra({blockSize:64,nonceLength:12,tagLength:16,withAAD:!0},ek(!1));var tk="00".repeat(64),rk=fe(S,R(Pe));function ul(r){return{...r,entries:r.entries.slice(0,1)}}var fl=class{to;#e;#t;constructor(e,t=new Mt){this.to=e,this.#e=t.public;try{let n=Jn.utils.toMontgomerySecret(
We(t.exportSeed()));this.#t=et(Vp.getSharedSecret(n,Jn.utils.toMontgomery(We(e))))}catch{this.#t=null}}seal(e){if(!this.#t)return ul(e);let t=e.entries.slice(1).map(({entry:c})=>c.signature),n=e.entries.
map((c,l)=>l?{...c,entry:{...c.entry,signature:tk}}:c),s=se(rk,[b.submit({...e,entries:n}),t]),o=b.parcelKey({use:"parcel",shared:this.#t,receiver:this.to,salt:e.nonce}),a=uw(We(o),new Uint8Array(12)).
encrypt($t(se(C,s.length),s));return{...e,entries:n,sealed:{from:this.#e,parcel:{salt:e.nonce,bytes:a}}}}};var lo=class extends Map{oldest=this.keys();trim(e){for(;this.size>e;)this.delete(this.oldest.next().value)}};function dw(r,{recovery:e,appointment:t,number:n,key:s,signature:o}){return[[r,b.appointment([r,e]),t],[e,b.certificate({user:r,number:n,key:s}),o]]}function hw({author:r,content:e,annex:{signer:t},signature:n},s,o){
let i=t.kind==="Certified"?t.value:null,a=[...i?dw(r,i):[],...e.kind==="Certify"||e.kind==="CertifyAtHome"?dw(e.user,e.certificate):[]],c=l=>!o.has(l.join())&&o.add(l.join());return[[i?.key??r,s,n],...a.
filter(c)]}var dl=r=>[`Owner ${r}`,`Moderator ${r}`];function hl({author:r,content:e}){return e.kind==="Expire"?`Retention ${e.retention_s}`:md(e)?`Eraser ${r}`:jc(e)?`Owner ${r}`:e.kind==="Purge"||e.kind==="Set"?
`Moderator ${r}`:null}function gw(r,e){if(!e?.startsWith("Eraser"))return r.has(e);let t=n=>r.has(e.replace("Eraser",n));return t("Owner")||t("Moderator")&&r.has("Unguarded")}function ww({author:r,content:e}){
if(e.kind==="Create")return e.history==="Full"?dl(r):[...dl(r),"Floor"];if(e.kind==="PassOwnership")return dl(e.user);if(e.kind==="SetRole")return e.role==="Moderator"?[`Moderator ${e.user}`]:[];let t=e.
kind==="Set"?e.value:null;return t?.kind==="RetentionS"&&t.value!==null?[`Retention ${t.value}`]:t?.kind==="Rule"?t.value.kind==="Guarded"&&!t.value.value?["Unguarded"]:[]:Dt(e)?["Floor"]:[]}function pw({
author:r,content:e}){let t=`Moderator ${r}`;return e.kind==="Invite"?[`Invited ${e.key}`,t]:e.kind==="Offer"?[`Invited ${e.user}`,t]:e.kind==="Join"?[`Joined ${r}`,`Invited ${e.invite}`]:e.kind==="Lea\
ve"?[`Gone ${r}`,null]:e.kind==="Kick"||e.kind==="Ban"?[`Gone ${e.user}`,t]:null}function nk(r,{joined:e,joined_at:t}){return ww(r).includes("Floor")&&h0(r)<e&&r.deadline<=t+E.deadlineS}function yw({group:r,
records:[e]},t){let n=e?.kind==="Genesis"?e.charter.value.salt:"";return Ac(t===r?n:t)}function mw(r,e,t,n){let[{group:s,records:o,tenures:i},a]=[r,e!==r.group],c=yw(r,e)!==null,l=o.flatMap(p=>p.kind===
"Owner"?[p.change.value.owner]:[]),f=new Set(a?[]:[...i.map(({owner:p})=>p),...l].flatMap(dl));c||f.add("Unguarded");let u=new Set(i.map(({key:p})=>p)),d=!1,h=p=>{let[{author:m,content:g},y]=[p,pw(p)];
return y?y[1]===null||f.has(y[1]):g.kind==="Create"?a?tn(s,p)===e:m===i[0]?.owner:gw(f,hl(p))?!0:g.kind!=="PassOwnership"||!a||!u.has(m)?!1:!c||d&&(f.has(`Invited ${g.user}`)||f.has(`Joined ${g.user}`))};
for(let p of t){let m=pw(p),g=m?[m[0]]:ww(p);x(g.length>0&&h(p),"Warrant");for(let w of g)f.add(w);let y=p.content.kind==="PassOwnership"?p.content.user:_r(p)??p.author;d||=f.has(`Owner ${y}`)&&[f,n].
some(w=>w?.has(`Gone ${y}`))}return f}function xw(r,e,t,n,s){let[o,i]=[e!==r.group,yw(r,e)],c=(!o||i!==null||t?.floor===0n?n:[]).flatMap(({entry:d})=>d?.content.kind==="Purge"||d?.content.kind==="Expi\
re"?[hl(d)]:[]);if(t?.floor&&i==="Full"&&x(s.some(d=>nk(d,t)),"Warrant"),c.length===0&&s.length===0)return[];let l=o&&i?Math.max(0,s.findIndex(({content:d})=>d.kind==="Create")):0,f=l>0?mw(r,r.group,s.
slice(0,l)):void 0,u=mw(r,e,s.slice(l),f);return x(c.every(d=>gw(u,d)),"Warrant"),s.map((d,h)=>({stream:h<l?r.group:e,entry:d}))}function pl({stream:r,index:e,id:t}){return{stream:r,position:e,id:t}}function*Nd(r,e){for(let t=0;t<e&&r.left>0;t++){let n=r.left>=2?r.number(2):Number.POSITIVE_INFINITY;if(n>r.left)return yield null;
yield r.take(n)}}function bw(r){return r.kind!=="Withheld"&&r.changes[0]?.kind==="Settings"}function Hd({entry:r},e){x(r?.content.kind!=="Expire"||r.content.retention_s===e.retention_s,"Entry")}function Pd({
entry:r,index:e},{losses:t}){if(r?.content.kind!=="Missing")return;let n=t.find(s=>le(s)+1n===e);x(n!==void 0&&r.content.ranges.every(({end:s})=>s<=n),"Entry")}var Hn=class{chain;signed=[];proofs=[];isOwedASlot=!1;constructor(e){
this.chain=e}skip(e,t,n,s=!1){x(n!=="Full"&&!this.isOwedASlot,"Skipped");let o=b0(e,t);this.isOwedASlot=t.last.kind==="Id",x(o.stream===e.stream,"Head"),x(o.tenure===e.tenure,"Tenure");let[i,a]=[e.messages,
o.messages],c=n==="Heads"||s&&cs(a)===cs(i),l=a===i||c&&to(a)>to(i);return x(l&&o.roots.settings===e.roots.settings,"Skipped"),o}link(e,t,n=E.slots){return this.linkEach(e,[...Nd(new sr(t),n+1)],n)}linkEach(e,t,n){
x(t.length>=1&&t.length<=n,"Range");let s=e,o=t.map(i=>{x(i,"Malformed");let a=Ie(zh,i);x(!(this.isOwedASlot&&bw(a)),"Skipped"),this.isOwedASlot=!1;let c=v0(s,a),{header:l}=c,[f,u]=[this.chain.tenures[s.
tenure],this.chain.tenures[l.tenure]];s=c.tip,x(f&&u,"Tenure");let[{stream:d,position:h},p,m]=[l,s.previous,s.roots.settings],g=a.kind!=="Withheld"&&a.changes.some(({kind:k})=>k==="Roster"),y=l.class!==
"Message"&&l.class!=="Purge"&&!bw(a),w={stream:d,position:Ae(u,h),index:h,id:p,header:l,settingsRoot:m,isSkippable:y,changesRoster:g};if(a.kind==="Withheld")return{...w,entry:null,purge:Ae(u,0n)+a.purge};
let{content:v}=a.entry;if(v.kind==="Loss"){let k=u.copied!==null&&u.number>f.number;x(k&&v.first_lost===Ae(f,h),"Tenure")}return this.checkEntry(a.entry,l),this.signed.push({entry:a.entry,digest:c.digest}),
Object.assign(w,{entry:a.entry,purge:a.kind==="Full"?null:Ae(u,0n)+a.purge})});return{tip:s,commits:o}}checkEntry(e,t){let{content:n}=e,{group:s,tenures:o}=this.chain;if(x(e.version>=Sr&&e.version<=Bs,
"Malformed"),x(m0(s,e,t),"Entry"),n.kind==="Loss"&&n.owner&&x(t.stream===s&&n.owner.user===o[t.tenure]?.owner,"Entry"),x(!ai(n)||e.author===o[t.tenure]?.key,"Author"),n.kind!=="Seal")return;let i=o[t.
tenure+1];x(n.position===t.position&&n.previous===t.previous,"Seal"),x(!i||n.server===i.server&&i.copied===null,"Seal")}walk(e,{span:t,skips:n},s=!1){let[o,i]=[[],new sr(t.slots)],a=y0(this.chain.group,
e,t.opening);for(let l of Nd(new sr(n),1/0)){x(l,"Malformed");let f=Ie(ru,l),u=Math.min(Number(f.positions.start-a.tree.size),E.slots+1),d=this.linkEach(a,[...Nd(i,u)],E.slots-o.length);o.push(...d.commits),
a=this.skip(d.tip,f,"Messages",s)}let c=this.link(a,i.take(i.left),E.slots-o.length);return{tip:c.tip,commits:[...o,...c.commits],lastRun:a}}span(e,t,n=new Uint8Array,s=!1){let{tip:o,commits:i}=this.walk(
e.stream,{span:t,skips:n},s);return x(e.tree.descendsFrom(o.tree,t.closing),"Head"),i}single(e,t){let[n,...s]=this.span(e,t);return x(n&&s.length===0,"Shape"),n}justify(e,t,n,s){x(n.purges.length<=s.length,
"Shape");let o=n.purges.map(u=>this.single(e,u));Ud(s,o);for(let u of[...s,...o])Pd(u,t);for(let u of o)u.settingsRoot===e.roots.settings&&Hd(u,t);let[i,a]=[n.span.opening.position,s.at(-1)?.index??0n],
c=({index:u})=>i<=u&&u<a,l=o.filter(c).map(u=>{let d=s[s.findIndex(({index:h})=>h>=u.index)-1];return d&&d.settingsRoot!==u.settingsRoot?{...u,isAmongSkippedSettings:!0}:u}),f=new Map([...l,...s].map(
u=>[u.index,u]));return s.splice(0,s.length,...[...f.values()].sort((u,d)=>Number(u.index-d.index))),o.filter(u=>!c(u))}warrant(e,t,n,s){let{group:o}=this.chain;for(let{stream:i,entry:a}of xw(this.chain,
e,t,n,s)){let{author:c,content:l}=a;this.signed.push({entry:a,digest:Yt(o,i,a)}),l.kind==="Join"&&this.proofs.push([l.invite,b.admission({group:o,stream:i,user:c}),l.proof])}}async finish(){let e=new Set,
t=this.signed.flatMap(({entry:n,digest:s})=>hw(n,s,e));return x(await Wa([...t,...this.proofs]),"Author"),Km}};function Ud(r,e=[]){let t=new Map([...r,...e].map(n=>[n.index,n]));for(let n of r){if(n.purge===
null)continue;let s=t.get(n.purge-(n.position-n.index));x(s&&Sw(s,n),"Withheld")}}function vw(r){let e=({header:t,entry:n},s)=>{let o=r[s-1];return o&&Oc(o.header.messages,n)!==t.messages};return r.filter(
e).at(-1)}function kw(r){let e=r.filter(({header:t})=>t.class==="Purge");return r.map(t=>{let n=t.entry&&e.find(s=>ml(s,t));return n?{...t,entry:null,purge:n.position}:t})}function vs({entry:r},e){return r?.
content.kind==="Add"?r.content.user===e?r.author:null:r?.content.kind==="Loss"?r.content.owner?.is_admitted&&r.content.owner.user===e?r.author:null:r?.author===e&&["Create","Join","Accept"].includes(r.
content.kind)?e:null}function ml(r,e){return e.header.class==="Message"&&Sw(r,e)}function Sw(r,e){let{entry:t}=r,{position:n,header:s}=e;if(!t||r.stream!==e.stream||r.index<=e.index)return!1;let{content:o}=t;
switch(o.kind){case"Retract":return o.position===n&&b.author([t.author,o.salt_hash])===s.author;case"Purge":case"Missing":return o.ranges.some(({start:i,end:a})=>i<=n&&n<a);case"Expire":return s.class!==
"Message"?!1:n<o.before&&Math.min(s.time+o.retention_s,2**32-1)<=r.header.time;default:return!1}}function Ew(r,e,{head:t,known:n,page:s}){let o=s&&sk(r,e,s),i=t??o;return i?[n&&{start:n.header.position,before:n.peaks,ids:[Ct(n.header).id],closing:n.closing},o].flatMap(c=>c?[{...c,header:i.header,
peaks:i.peaks}]:[]):[]}function sk(r,e,t){try{let{commits:n,lastRun:s}=new Hn(r).walk(e,t),[o,i]=[s.tree.size,n.at(-1)?.header],a=n.filter(({index:u})=>u>=o).map(({id:u})=>u),c=u=>u.peaks.map(({hash:d})=>d),
[l,f]=[c(s.tree),c(Aw(s.tree,a.slice(0,-1)))];return i?{header:i,peaks:f,start:o,before:l,ids:a,closing:t.span.closing}:null}catch(n){if(n instanceof Le)return null;throw n}}function Aw(r,e){return e.
reduce((t,n)=>t.push(n),r)}function Ow({header:r,peaks:e,start:t,before:n,ids:s,closing:o}){let[i,a]=[Br.EMPTY.fill(r.position,e),Br.EMPTY.fill(t,n)];return!a||i?.root()!==r.tree?!1:i.push(Ct(r).id).descendsFrom(
Aw(a,s),o)}function gl({header:r,start:e,ids:t},{stream:n,position:s,id:o}){return n===r.stream&&(t[Number(s-e)]??o)!==o}function Mw(r){let e=Ie(wn,r),t=Rr.verify(e.group,e.records);if(e.kind==="Branches"){let{group:u,records:d,current:h}=t,[p,m]=[e.first,e.second].map(g=>t.followedBy([g])?.last);return x(p&&m,"Signatur\
e"),x(p!==m&&e.first.kind!=="Loss"&&e.second.kind!=="Loss","NoConflict"),{stream:u,position:BigInt(d.length),tenures:[h.number,h.number]}}if(e.kind!=="BeyondSeal"){let[u,d]=[Tc(t,e.first),Tc(t,e.second)],
h=ok(u,d,e),[p,m]=[t.tenures[u.value.tenure],t.tenures[d.value.tenure]];return x(h&&p&&p.loss===m?.loss,"NoConflict"),{stream:h.stream,position:Ae(p,h.position),tenures:[u.value.tenure,d.value.tenure]}}
let n=Tc(t,e.statement),{tenure:s}=n.value,{stream:o,entry:i}=e.seal,a=i.content;x(a.kind==="Seal","NoConflict");let c=Yt(t.group,o,i);x(i.author===t.tenures[s]?.key&&Nt(i.author,c,i.signature),"Signa\
ture");let l=dr(n).find(u=>u.stream===o&&u.position>a.position);x(l,"NoConflict");let f=Ae(t.tenures[s]??t.current,l.position);return{stream:o,position:f,tenures:[s,s]}}function Dd(r){return b.precedents(
r).slice(0,32)}function ok(r,e,t){if(t.kind==="OtherPast")return ak(r,e,t.past);if(t.kind!=="Rollback")return ik(r,e);let[{ask:n,precedents:s},{request:o,tenure:i,heads:a}]=[t,e.value],c=s.signatures.
includes(r.signature)&&b.nonce(Dd(s)).startsWith(n.nonce)&&o===b.ask(n)&&i===r.value.tenure,l=f=>a.some(({stream:u,position:d})=>u===f.stream&&d<f.position);return dr(r).find(f=>c&&l(f))}function ik(r,e){
let t=dr(e);return dr(r).find(({stream:n,position:s,id:o})=>t.some(i=>i.stream===n&&i.position===s&&i.id!==o))}function ak(r,e,t){let n=Ct(t.header),s=e.value.heads.some(o=>Nr(o,n))&&Ow(t);return dr(r).
find(o=>s&&gl(t,o))}var ck=4096,wl=class{first;latest;wasSet=!1;lie;constructor(e,t){this.first=e,this.latest=e,this.lie=t}set(e){this.latest=e,this.wasSet=!0}claim(e){e!==void 0&&(x(this.latest===void 0||this.latest===e,
this.lie),this.latest=e,this.wasSet||(this.first=e))}};function Rw({entry:r,settingsRoot:e}){if(!(r?.content.kind!=="Set"||r.content.value.kind!=="History"))return{isFull:r.content.value.value==="Full",
rootAfter:e}}function Tw(r,e){return r&&e?e.isFull===(r===e.rootAfter):void 0}var yl=class{tenure=0;edges=new Map;check(e,{state:{tip:t,settings:n},storedMember:{floor:s,joined:o},page:i}){let[a,c]=[i[0],
i.at(-1)];if(!a||!c)return;this.tenure!==e.current.number&&this.edges.clear(),this.tenure=e.current.number;let[l,f]=[this.edges.get(a.header.previous),this.edges.get(c.id)],u=new wl(l?.retentionS,"Ent\
ry"),d=new wl(l?.isFull,"Membership"),h=l?.root;for(let m of i){if(m.isAmongSkippedSettings)continue;let[g,y]=[m.entry?.content,Rw(m)];if(g?.kind==="Create")for(let v of[u,d])v.set(void 0);d.claim(Tw(
h,y)),y&&d.set(y.isFull),g?.kind==="Set"&&g.value.kind==="RetentionS"&&u.set(g.value.value),g?.kind==="Expire"&&u.claim(g.retention_s),h=m.settingsRoot,h===t.roots.settings&&(u.claim(n.retention_s),d.
claim(n.full_since!==null)),m.index===o&&o>0n&&d.claim(s<o);let w=this.edges.get(m.id);u.claim(w?.retentionS),d.claim(w?.isFull),d.claim(Tw(h,w?.next))}this.edges.size>=ck&&this.edges.clear();let p=Rw(
a);this.edges.set(a.header.previous,{...l,retentionS:u.first,isFull:d.first,next:p}),this.edges.set(c.id,{...f,retentionS:u.latest,isFull:d.latest,root:h})}};var Fd=E.slots,qd=class{last=null;users=new Set;check({header:e,entry:t,position:n,id:s},o){let{last:i,users:a}=this;if(i&&n<=i.position||((i?.id!==e.previous||e.class==="Seal"||a.size===Fd)&&a.clear(),
this.last={position:n,id:s},!t))return;let[{author:c,content:l},f]=[t,_r(t)],u=hl(t)!==null&&!(l.kind==="Set"&&l.value.kind==="Key");x(!(u&&a.has(c)&&c!==o),"Entry"),l.kind==="SetRole"&&l.role==="Memb\
er"?a.add(l.user):l.kind==="SetRole"||l.kind==="PassOwnership"?a.delete(l.user):l.kind==="Loss"?a.clear():f&&a.add(f)}},Ur=class{entries=new lo;rights=new Map;deposed=new Map;settings=new yl;check(e,t){
for(let n of t){this.checkOnce(e,n),this.checkRight(e,n);let s=this.deposed.get(n.stream)??new qd;this.deposed.set(n.stream,s),s.check(n,e.tenures[n.header.tenure]?.key)}}checkPage(e,t){this.check(e,t.
page),this.settings.check(e,t)}leave(e){this.rights.delete(e),this.deposed.delete(e)}checkOnce(e,{header:t,entry:n,position:s}){if(t.tenure!==e.current.number||n&&ai(n.content))return;let o=`${t.tenure}\
 ${t.entry} ${t.author}`;x((this.entries.get(o)??s)===s,"Entry"),this.entries.set(o,s),this.entries.trim(Fd)}checkRight(e,{header:t,entry:n,stream:s,id:o}){t.position===0n&&!this.rights.has(s)&&this.rights.
set(s,{last:t.previous,roles:new Map,retentionS:null,rules:zf});let i=this.rights.get(s);if(i?.last===t.previous){if(n){let[a]=e.records,c=s===e.group&&a?.kind==="Genesis"?a.charter.value.owner:void 0,
l=n.author===e.tenures[t.tenure]?.key;x(lk(i,n,c)||l&&fk(i,n),"Entry"),dk(i,n)}i.last=o,i.roles.size>Fd&&this.rights.delete(s)}}};function lk({roles:r,retentionS:e,rules:t},{author:n,content:s},o=n){return s.
kind==="Create"?n===o:s.kind==="Expire"?s.retention_s===e:j0(t,s,r.get(n)??"Member")?!1:jc(s)?r.get(n)==="Owner":!uk(s)||r.has(n)}function fk({roles:r,rules:e},{content:t}){if(t.kind!=="PassOwnership")
return!1;let n=e.heir?e.heir===t.user:r.size===0||r.has(t.user);return![...r.values()].includes("Owner")&&n}function uk(r){return r.kind==="Set"?r.value.kind!=="Key":["Add","Offer","Kick","Ban","Unban",
"Invite","Revoke","Purge","PauseInvite","RateInvite"].includes(r.kind)}function dk(r,e){let[{roles:t},{author:n,content:s},o]=[r,e,_r(e)];if(r.rules=qc(r.rules,e),o&&t.delete(o),s.kind==="Create"&&t.set(
n,"Owner"),s.kind==="SetRole"&&s.role==="Member"?t.delete(s.user):s.kind==="SetRole"&&t.set(s.user,s.role),s.kind==="PassOwnership"&&t.has(n)&&t.set(n,"Moderator"),s.kind==="PassOwnership"&&t.set(s.user,
"Owner"),s.kind==="Loss"&&s.owner){for(let i of t.keys())t.set(i,"Moderator");t.set(s.owner.user,"Owner")}s.kind==="Set"&&s.value.kind==="RetentionS"&&(r.retentionS=s.value.value)}var hk=4096,xl=class{receipts=new yc;disputed=new Map;hindsight=new Ur;proof=null;rollback=null;heads=new lo;record(e,t,n=[]){let{tenure:s}=t.value;for(let o of dr(t))this.note(e,o,s,t);for(let o of n)
this.note(e,pl(o),s,null);this.heads.trim(hk)}receive(e){let{tenure:t}=e.value;for(let n of li(e.value))this.receipts.receive(n,{...Ct(n),tenure:t,isOwn:!0,statement:e})}beyondSeal({group:e,records:t},n,{
stream:s,position:o,entry:i}){let a=n.statement??this.heads.get(`${s} ${n.position}`)?.statement;return!a||!i||n.stream!==s||n.position<=o?null:se(wn,{kind:"BeyondSeal",group:e,records:t,statement:a,seal:{
stream:s,entry:i}})}keepProof(e,t,n){if(n.kind!=="Snapshot")return;let[{group:s,records:o},i]=[e,n.statement],a=i.value.heads.flatMap(({stream:c},l)=>{let[f,u]=[n.streams[l],[t.get(c)??[],this.receipts.
of(c)].flat()];return(f?Ew(e,c,f):[]).flatMap(d=>u.flatMap(h=>h.statement&&gl(d,h)?[{first:h.statement,past:d}]:[]))});for(let{first:c,past:l}of a.sort((f,u)=>u.first.value.tenure-f.first.value.tenure)){
let f=Lw({kind:"OtherPast",group:s,records:o,first:c,second:i,past:l});if(this.proof=f??this.proof,f)return}}keepRollback({group:e,records:t},n,s,o){if(o.kind==="Snapshot")for(let i of new Set(n.flatMap(
({statement:a})=>a??[])))this.rollback??=Lw({kind:"Rollback",group:e,records:t,first:i,second:o.statement,...s})?.evidence??null}clear(){this.hindsight=new Ur;for(let e of[this.heads,this.disputed,this.
receipts])e.clear()}forget(e,t){this.hindsight=new Ur,this.receipts.remove(e,n=>n.tenure===t);for(let[n,{signer:s}]of this.heads)n.startsWith(e)&&s===t&&this.heads.delete(n)}note({group:e,records:t},n,s,o){
let{stream:i,position:a,id:c}=n;if(this.disputed.has(i))return;let l=`${i} ${a}`,f=this.heads.get(l),u=f?.statement,d=p=>new Fe(p&&o?se(wn,{kind:"Fork",group:e,records:t,first:p,second:o}):null);if(f&&
f.id!==c)throw d(u);let h=this.receipts.of(i).find(p=>p.position===a&&p.id!==c);if(h)throw d(h.statement);u||this.heads.set(l,{id:c,signer:s,statement:o})}};function Lw(r){let e=se(wn,r);try{return{evidence:e,
tenures:Mw(e).tenures}}catch(t){if(t instanceof Le)return null;throw t}}function Iw(r){let e=r.filter(({statement:t})=>t).sort((t,n)=>Number(t.position-n.position));return[...new Map(e.map(t=>[t.stream,
t])).values()]}var pk=["NotAllowed","Guarded","NoAccess","NotMember","Unknown"],bl=class{record;sight;reviewed=null;constructor(e,t){this.record=e,this.sight=t}ofLanding({position:e,time:t,stream:n,record:s}){let{chain:o,
losses:i}=this.sight;if(!o||o.continues(s))return"Kept";let a=i.numbering(n),c=a.base===Ae(o.current,0n)?a.has(e):null,l=o.tenures.slice(o.tenures.findIndex(f=>f.record===s)+1);return N0(o.has(s),c,l.
some(({copied:f})=>f!==null&&f<=t))}of({landings:e}){let t=e.map(n=>this.ofLanding(n));return B0.findLast(n=>t.includes(n))}isKept=e=>this.of(e)==="Kept";mayBeLost(e){let t=this.of(e);return e.status.
kind!=="Discarded"&&(t==="Lost"||t==="Doubtful")}isJudged({judged:e}){return e!==null&&this.sight.chain?.continues(e)===!0}isDue(e){return kt(e)||!this.mayBeLost(e)?!1:e.status.kind==="Sent"||e.kind===
"Removal"&&!this.isJudged(e)}listed(e){let[{addressed:t},n]=[e,e.landings.at(-1)],s=e.isTold&&(e.isMoot||e.kind==="Removal"||this.isJudged(e)),o=e.isPlain||e.kind==="Message"&&this.sight.user.asksBeforeRepeating;
if(!t||!n||!o||s||!this.mayBeLost(e))return null;let{content:i}=t.entry;return i.kind==="PassOwnership"&&i.record&&i.user===this.sight.chain?.owner?null:{position:n.position,time:n.time,addressed:t,isCertain:this.
of(e)==="Lost"}}lost(){let e=({kind:n})=>+(n!=="Removal");return this.record.all().sort((n,s)=>e(n)-e(s)).flatMap(n=>this.listed(n)??[])}thwarted(){let e=new Map;for(let t of this.record.all().filter(
({kind:n,isMoot:s})=>n==="Removal"&&!s)){let[n,s]=[t.status.kind==="Refused"?t.status.refusal:t.status.kind,st(t)?.kind];(n==="NoSuchTarget"?s==="Kick":s&&pk.includes(n))&&this.mayBeLost(t)&&!e.get(t.
stream)?.push(t)&&e.set(t.stream,[t])}return e}at(e,t){return this.record.all().findLast(({landings:n})=>n.some(s=>s.stream===e&&s.position===t))}moved(e,t,n){if(!n.has(t))return this.at(e,t)?.landings.
find(s=>n.has(s.position))?.position}messagesIn(e,t,n){let o=this.record.all().flatMap(({kind:i,landings:a})=>i==="Message"?a:[]).filter(i=>i.stream===e&&t<=i.position&&i.position<n);return[...new Map(
o.map(i=>[i.position,i])).values()]}settle(){this.record.changeAll(t=>{let n=t.landings.findLast(s=>this.ofLanding(s)==="Kept");return n!==void 0&&!(t.status.kind==="Sent"&&t.status.position===n.position)&&
Fc(t,n)});let e=this.lostCircles();this.record.changeAll(t=>{let n=e.get(t.stream);return!t.isPlain&&kt(t)&&!!n&&{...br(t),stream:n,since:0n}})}lostCircles(){let e=new Map;for(let t of this.record.all().
filter(n=>!n.isPlain&&nn(n))){let n=t.status.kind==="Sent"?t.stream:null;if(n||kt(t))for(let{stream:s}of t.landings)s!==n&&e.set(s,n)}return e}};var Cw=2;function fo(r){return r==="DeadlinePassed"||r==="DeadlineTooFar"}var vl=class r{user;directory;router;sealer;ledger=new xl;losses=new xc;record=new co;fates=new bl(this.record,this);time=new sl;receipted=()=>{};constructor(e,t,n){
this.user=e,this.directory=t,this.router=n}get chain(){return this.directory.chain}get breaks(){return this.directory.breaks}blank(){return new r(this.user,this.directory,this.router)}get userKey(){return this.
user.key.public}get timeLimitMs(){return this.user.timeLimitMs}get isRelayed(){return this.router.isRelayed}get restsOnVouches(){return this.router.corroboration.hasTakenVouch&&!this.router.isRelayed}deadline(){
return this.time.guess()+ro}isStale({entry:e}){return e.deadline<this.time.guess()+ro/2}async ask(e,t,{secret:n,...s}){let o=typeof e=="function"?e:()=>e,{kind:i}=o(),a=["Open","Heads","Check","Homes",
"HandOff"].includes(i)?"live":"history";for(let c=0;;){let l=await this.exchange(a,s,h=>{let{ask:p,request:m}=this.sign(o(),h,this.deadline(),void 0,n?.());return{request:m,async verify(g,y){if(y.kind!==
"Verdicts"||y.value.value.verdicts[0]?.kind!=="Refused"){let k=await t(g,p,y);return{statement:k.statement,value:k}}let{statement:w,verdict:v}=Lc(g,p,y);if(x(v.kind==="Refused","Shape"),v.value==="Wro\
ngHome")throw new W(v.value);return{statement:w,refusal:Ar(v.value)}}}}),{answer:f,chain:u}=l.value,d=u.current.record===this.directory.chain?.current.record;if(d&&"value"in f)return{...l,value:{...l.
value,answer:f.value}};if(l.hangUp(),d&&"refusal"in f&&(!fo(f.refusal)||++c>Cw))throw new W(f.refusal)}}async submit(e,t,n=!1){return(await this.verdictsOn(e,t,n)).results}signEntry(e,t,n,s){let[{key:o},
{group:i},a]=[this.user,this.directory,this.deadline()],c=({status:u,...d})=>d.stream===e&&d.lastDeadline===a&&u.kind==="Refused"&&u.refusal==="WrongTurn",l=a+Number(t.kind==="Leave"&&this.record.all().
some(c)),f={...Lo,turn:n,signer:o.signerOf(t,e===i)};return Sc(o,i,e,t,l,f,s??no(Et(16),t,l))}async turnFor(e,t){let{statement:n}=await this.verdictsOn([this.signEntry(e,t,ii)],{signal:$()},!1),[s]=n.
value.verdicts;return ma(s)??(s?.kind==="Refused"?Ar(s.value):ii)}seal(e){let t=this.directory.chain?.current.key;return!t||e.entries.length<2?ul(e):(this.sealer?.to!==t&&(this.sealer=new fl(t)),this.
sealer.seal(e))}async verdictsOn(e,t,n){let{value:s,hangUp:o}=await this.exchange("live",t,l=>{let f=this.homeToBring(e,l),u={...this.address(l),nonce:Et(16),entries:e,home:f,sealed:null},d=h=>n&&h.kind===
"Verdicts"&&h.value.value.verdicts.length===1;return{request:{kind:"Submit",value:n&&this.directory.isRelay(l)?this.seal(u):u},verify:(h,p)=>S0(h,d(p)?ul(u):u,p)}});o();let{answer:i,chain:a,breaks:c}=s;
c===this.breaks&&this.ledger.receive(i.statement);for(let[l,f]of i.statement.value.verdicts.entries()){let u=e[l];if(u?.entry.author!==this.userKey)continue;f.kind==="Refused"&&V0(this.record,u,Ar(f.value));
let d=f.kind==="Committed"&&a.tenures[f.value.tenure];if(!d)continue;let h={position:Ae(d,f.value.position),time:f.value.time,stream:u.stream};for(let{record:p}of new Set([d,a.tenures[i.statement.value.
tenure]??d]))hi(this.record,u,{...h,record:p},this.fates.isKept);this.receipted(u.stream)}return this.record.trim(),i}async presentKey(e){for(let t=0;;t++){let{value:n,hangUp:s}=await this.exchange("l\
ive",e,a=>{let{ask:c,request:l}=this.sign({kind:"Heads"},a,this.deadline(),this.user.key.certificate),f=u=>u.kind==="Verdicts"&&u.value.value.verdicts.length>0;return{request:l,verify:(u,d)=>(f(d)?Lc:
Ic)(u,c,d)}});s();let[o]=n.answer.statement.value.verdicts,i=o?.kind==="Refused"?Ar(o.value):null;if(!i||i==="WrongHome"||i==="WrongKey")return{later:eu(o,"WrongKey"),mayRead:!i};if(!fo(i)||t===Cw)throw new W(
i)}}askTime(e,t){return this.attempt(this.timeQuestion(e),e,t)}async learnTime(e){(await this.exchange("live",{signal:e},t=>this.timeQuestion(t))).hangUp()}timeQuestion(e){let{ask:t,request:n}=this.sign(
{kind:"Open",joins:[],wants:[],tail:null,home:null},e,0);return{request:n,verify:(s,o)=>Lc(s,t,o)}}sign(e,t,n,s=this.user.key.credential,o=Et(16)){let{key:i}=this.user,a=e.kind==="Open"?{...e,home:this.
homeToBring(e.joins,t)}:e,c=b.nonce(o).slice(0,32),l={...this.address(t),nonce:c,user:i.public,via:t,expires:n,operation:a,certificate:s};return{ask:l,request:{kind:"Ask",ask:i.signed(b.ask,l),secret:o}}}homeToBring(e,t){
let{homeHint:n}=this.user;return!t&&e.some(({entry:s})=>p0(s.content)===n?.server)?n:null}address(e){let{group:t,tenure:n,chain:s}=this.directory;return{group:t,tenure:n,record:e?null:s?.tenures[n]?.record??
null}}async exchange(e,t,n){let s=await this.router.exchange(e,t,(c,l)=>this.attempt(n(c),c,l));this.directory.isKnownAtHome||=s.isViaHome;let{answer:o,chain:i,breaks:a}=s.value;try{a===this.breaks&&this.
ledger.record(i,o.statement)}catch(c){throw s.hangUp(),c}return this.time.set(o.statement.value.time),s}attempt({request:e,verify:t},n,s){let{directory:o}=this,{tenure:i,chain:a,breaks:c}=o,l=async h=>{
let p=mc(h);p.kind==="Chain"&&o.learn(p.value,a?.current.server);let m=p.kind==="Verdicts"?p.value:"statement"in p?p.statement:null;if(o.tenure>i&&(m?.value.tenure??i)<o.tenure||c!==o.breaks)return null;
let g=o.usable;if(p.kind==="Chain"&&g&&g.current.record!==a?.current.record)return null;if(!g||p.kind==="Chain")throw new Tr;return{answer:await t(g,p),chain:g,breaks:c}};if(!n)return{request:e.kind===
"Ask"?{kind:"Ask",value:e.ask}:e,accept:l};let f=a&&!o.isKnownAtHome&&a.records.length<=E.handedRecords,u=Math.min(Math.max(s,0),2**32-1),d=f?o.known:null;return{request:{kind:"ViaHome",lookup:o.lookup(
n),request:e,time_left_ms:u,chain:d},accept:l}}};var mk={Declined:"the target server declined the group",Stalled:"the target server could not be reached, or stalled",CopyFailed:"the target server's copy did not verify",Incompatible:"the target serve\
r speaks another wire version than the group's authority",NoRoom:"the target server has no room for the group",Clocks:"the servers' clocks rule it out"},ks=class extends Error{outcome;name="HandoffFai\
led";constructor(e){super(`the handoff was abandoned: ${mk[e.kind]}; check with the target's operator and order it again`),this.outcome=e}},Kd=class extends Error{name="HandoffUnknown";constructor(e){
super("the handoff may or may not go on; order it again, or see who governs",{cause:e})}};async function Sl(r,e,t){let{chain:n,homes:s}=await Si(r,e,()=>Zt(r)),o=n.current.server===e.server&&t!=="NewT\
enure",i=n.current;if(o)await $d(r,n,e);else{let a=zg(r.user,s),c=t==="MoveDespiteLoss"?a:await Xg(r,a,n.current.number);i=await new kl(r,await Cn(r,n),e).carryOut(c)}r.directory.expect(0,[e]);try{return await Jg(
r,i.number,e),i}catch(a){throw o||a instanceof Fe?a:new es(a)}finally{await gk(r,s)}}async function $d(r,e,t){await new kl(r,e,t,be).ask(null,$())}var kl=class{parts;chain;target;tenure;order;constructor(e,t,n,s=n.
server){this.parts=e,this.chain=t,this.target=n,this.tenure=t.tenures.length,this.order=Qt(e.user,t).signed(b.order,{...ys(t),tenure:this.tenure,server:s})}async carryOut(e){let t=await this.attempt(e).
catch(s=>s),n=this.parts.directory.chain?.tenures[this.tenure];if(n?.server!==this.target.server)throw t??new W("StaleChain");if(n.copied!==null)throw new W("StaleChain");return n}async ask(e,t,n=()=>{}){
let[{directory:s,requester:o},{order:i,target:a}]=[this.parts,this],c=()=>{if(s.tenure>=this.tenure)throw new W("StaleChain");return{kind:"HandOff",order:i,target:a,attempt:e}},{value:l,hangUp:f}=await o.
ask(c,hg,{signal:t,kind:"Direct",troubled:n});f();let{verdict:u}=l.answer;if(u.kind==="Handoff")throw new ks(u.value);return u.value}async attempt(e){let{parts:t,chain:n,target:s,tenure:o}=this,i=await this.
ask(null,$());if(s.server===n.current.server)return this.outcomeOf(i,$());let a=await this.mandate(i,e);a||t.directory.expect(0,[s]);try{return await it(l=>[this.outcomeOf(i,l),Ld(t,o,s,l)],1/0,$())}catch(c){
if(t.directory.tenure>=o||!jd(c))throw c;if(!a)await this.mandate(i,null);else if(c instanceof ks&&c.outcome.kind==="Declined"){if(Ze(a,"Full"))throw new ks({kind:"NoRoom"});if(!(a instanceof Ne))throw new ks(
{kind:"Stalled"})}throw c}}mandate(e,t){let{parts:n,chain:s,target:o}=this,i={server:o.server,group:s.group,records:s.records,attempt:e,terms:t},a=Qt(n.user,s).signed(b.mandate,i);return ft(Ft(n,o),{kind:"\
Mandate",value:a},"Done",n.user.timeLimitMs).then(()=>null,c=>c)}async outcomeOf(e,t){try{return await it(n=>[this.keepAsking(e,n)],1/0,t)}catch(n){throw jd(n)||n instanceof Fe?n:new Kd(n)}}keepAsking(e,t){
let n=null,s=()=>(n??=this.ask(null,t).finally(()=>{n=null}),n);return new Promise((o,i)=>{let a=()=>{s().catch(l=>jd(l)||i(l))};(async()=>{for(;;)await this.ask(e,t,a).catch(l=>{if(l instanceof te)return s();
throw l})})().catch(i)})}};function jd(r){return r instanceof ks||r instanceof W&&!fo(r.refusal)}async function gk(r,e){let[{user:t,directory:n},s]=[r,await hr(r)];if(s.owner!==t.key.public)return;let o=[
...n.sourceLinks(),...e.map(c=>Ft(r,c)),...t.home?[t.home]:[]],i=new Map(o.map(c=>[c.server,c]));i.delete(s.current.server);let a=[...i].map(([c,l])=>{let f=Qt(t,s).signed(b.endorsement,{server:c,group:s.
group,chain:n.known});return Xt(({signal:u})=>l.call({kind:"Endorse",value:f},{signal:u}),al,$())});await Promise.all(a)}var wk=12e3;async function El(r,e,t=yk(r,e)){e&&r.directory.expect(0,[e]);try{return await(e?Si(r,e,()=>Oi(r)):Oi(r))}catch{let n=e?Ft(r,e):Zc(r);return Ai(r,n,await In(r,n).catch(()=>hr(r)),t)}}function yk({
directory:r},e){let t=r.hints.find(n=>n.server===r.chain?.provisions.standby);return e?{kind:"Named"}:{kind:"Newest",value:t??null}}async function Ai(r,e,t,n,s=t){let{user:o,directory:i}=r,a=Qt(o,t).signed(
b.lossOrder,xk(t,e.server,s)),[c,l]=[{skipped:0,records:t.records,card:null},Qc(o,b.lossOrder(a.value))],f={kind:"Reopen",chain:c,order:a,cosignature:l,choice:n},u={kind:"Chain",group:t.group,known:t.
records.length,last:null};await ft(e,u,"Chain",o.timeLimitMs).catch(()=>{});let{value:d}=await ft(e,f,"Chain",o.timeLimitMs+wk).catch(m=>{throw Ze(m,"Stopped")?new Ut:m}),h=t.rival(d)?.chain;if(h&&t.contest(
h)!=="Wins"&&!a.value.overrules)return Ai(r,e,t,n,h);let p=i.learn(d,e.server);if(p.last===t.last)throw new Ne({kind:"NotAllowed"});return p.current.copied!==null&&!t.has(p.current.record)?Oi(r):Ai(r,
e,p,n)}function xk(r,e,t){let[n,s]=[r.partsFrom(t),Jo(r,e)];if(n===null)return s;let o=se(R(pt),r.records.slice(n));return{...s,after:t.lastStrong,overrules:{shared:n,records:o,owner:r.owner,...r.provisions}}}
async function Oi(r){return await r.requester.learnTime($()),(await hr(r)).current}async function _w(r,e){let t=ws(r.user,(await Zt(r)).chain);if(t.provisions.has_standing_order===e)return;if((await xs(
r,await Cn(r,t),{kind:"StandingOrder",value:e})).provisions.has_standing_order!==e)throw new W("StaleChain")}var bk=3,Al=class{parts;chains;servers=new Map;reached=[];constructor(e){this.parts=e,this.chains=e.directory.chain?[e.directory.chain]:[]}async ask(e){let{group:t}=this.parts.directory,n=await ft(e,{
kind:"Compare",group:t,chain:null},"Branches",si),s=Rr.verify(t,n.chain.records);for(let o of[s,...n.rivals.map(({records:i})=>Rr.verify(t,i))])this.chains=this.chains.filter(i=>!["Longer","Wins"].includes(
i.contest(o))),this.chains.every(i=>i.contest(o)==="Undecided")&&this.chains.push(o);for(let o of[n.chain,...n.rivals]){let i=o.card&&sc(o.card)?.value;i&&(i.hint.server===e.server||!this.servers.has(
i.hint.server))&&this.servers.set(i.hint.server,{...i.hint,web:i.web})}return this.reached.push(e),s}async askAll(){let{user:e,directory:t}=this.parts,n=new Set(this.reached.map(s=>s.server));for(let s=0;s<
bk;s++){let o=[...this.servers.values()].map(c=>Ft(this.parts,c)),a=[...t.sourceLinks(),...e.home?[e.home]:[],...o].filter(({server:c})=>!n.has(c)&&n.add(c));await Promise.allSettled(a.map(c=>this.ask(
c)))}}};async function Bw(r){let e=new Al(r);return await e.askAll(),e.chains.map((t,n,s)=>({chain:t,server:e.servers.get(t.current.server)??null,isStopped:s.some(o=>Ku(t,o))}))}async function Nw(r,e){
r.directory.expect(0,[e]);let[t,n]=[new Al(r),Ft(r,e)],s=await t.ask(n);await t.askAll();let o=t.chains.filter(a=>s.contest(a)==="Undecided"),i=t.chains.find(a=>!o.includes(a))??s;return o.some(a=>_m(
i,a))?await vk(r,n,i,o):fi(r,{skipped:0,records:i.records,card:null},!1),await gi(r,t.reached),Oi(r)}async function vk(r,e,t,n){let[{user:s},{group:o}]=[r,ys(t)],i={...Jo(t,e.server),settles:Hm(t,n)},
{owner:a,owner_key:c}=ju(i,t),l=n.find(y=>y.owner===a&&y.provisions.owner_key===c)??t,[f,u]=[Qt(s,l).signed(b.lossOrder,i),Qc(s,b.lossOrder(i))],d={skipped:0,records:t.records,card:null},h={kind:"Kept",
rival_loss:Math.max(0,...n.map(y=>y.current.loss))},p={kind:"Reopen",chain:d,order:f,cosignature:u,choice:h},{value:m}=await ft(e,p,"Chain",s.timeLimitMs),g=Rr.verify(o,m.records);if(g.last===t.last)throw new Ne(
{kind:"NotAllowed"});if(!Jr(g.records).includes(b.lossOrder(i)))throw new W("StaleChain");fi(r,m,!0)}var kk=1e3;async function Pw(r,e){let[{user:t,directory:n},{chain:s,homes:o},i]=[r,await Zt(r),e?.server??null],a=!e||`${o[0]?.addresses}`==`${e.addresses}`;if(ws(t,s).provisions.standby===i&&a){e&&n.
expect(0,[e]);return}let c=await Cn(r,s),l=await xs(r,c,{kind:"Standby",value:i},e);if(l.last===c.last&&(n.card&&await $d(r,c,n.card.value.hint),e))throw new Ne({kind:"NotAllowed"});if(l.provisions.standby!==
i)throw new W("StaleChain");e&&n.expect(0,[e])}async function Uw(r,e){let{user:t}=r,{group:n,records:s,provisions:o}=ws(t,await hr(r));if(!o.standby)return null;let i=e?.server===o.standby?e:await Fw(
r,o.standby),a={skipped:0,records:s,card:null},c=t.key.first.signed(b.endorsement,{server:i.server,group:n,chain:a}),l=pg(t,b.endorsement(c.value)),f={kind:"Lag",word:c,cosignature:l,clock:ao()};return{
server:i,lagS:(await ft(Ft(r,i),f,"Lag",t.timeLimitMs)).value}}async function Dw(r,e){let{user:t,directory:n}=r,s=e??await Fw(r,Hw(await hr(r)));n.expect(0,[s]);let[o,i]=[Ft(r,s),n.chain],a=i?.owner===
t.key.public&&Hw(i)===s.server,c=ws(t,a?i:await In(r,o));if(c.provisions.standby===s.server)return Ai(r,o,c,{kind:"Rescue"});if(c.current.server===s.server)return El(r,s,{kind:"Rescue"});throw new W("\
NoSuchTarget")}function Hw({provisions:r,current:e,records:t}){let s=t.flatMap(o=>o.kind==="Amendment"?[o.amendment.value.change]:[]).some(({kind:o,value:i})=>o==="Standby"&&i===e.server);return r.standby??
(e.copied!==null&&s?e.server:null)}async function Fw(r,e){if(!e)throw new W("NoSuchTarget");let t=f=>f.server===e,n=async()=>(await Zt(r)).homes.find(t)??Promise.reject(new W("StaleChain")),{directory:s}=r,
[o,...i]=s.savedHints.filter(t);if(!o)return n();let a={kind:"Chain",group:s.group,...s.held},l=await it(f=>{let u=async h=>await Ft(r,h).call(a,{signal:f})&&h,d=h=>Lt(kk,f).then(async()=>u(h??await n()));
return[Promise.any([u(o),...[...i,null].map(d)]).catch(()=>null)]},si,$())??o;return s.expect(0,[l]),l}var Ol=class extends rl{handOff(e){return Sl(this.parts,e,"NewTenure")}moveTo(e){return Sl(this.parts,e,"Move")}moveDespiteLoss(e){return Sl(this.parts,e,"MoveDespiteLoss")}finishHandoff(e){return Td(
this.parts,e)}async passOwnership(e,t){let n=async()=>{let o=e===this.id?await Cn(this.parts,(await Zt(this.parts)).chain):null,i=o&&Qt(this.parts.user,o).signed(b.ownerChange,{...ys(o),owner:t});return{
kind:"PassOwnership",user:t,record:i}},s=await this.writer.writeOnceKnown(e,n());return e===this.id&&await Zt(this.parts).catch(()=>null)&&await gi(this.parts),s}protectOwnership(){return wi(this.parts)}setStandby(e){
return Pw(this.parts,e)}standby(e){return Uw(this.parts,e)}rescue(e){return Dw(this.parts,e)}reopen(e){return El(this.parts,e)}branches(){return Bw(this.parts)}settle(e){return Nw(this.parts,e)}setStandingOrder(e){
return _w(this.parts,e)}};var Ml="ff".repeat(32);function Mi(r){return BigInt(`0x${r}`)}function qw(r){return r===Ml?null:(Mi(r)+1n).toString(16).padStart(64,"0")}function Ss(r,e,t,n,s=o=>o){let i=(Array.isArray(n)?n.map(d=>({
first:d,last:d})):[n]).map(({first:d,last:h})=>[Mi(d),Mi(h)]),a=(d,h,p)=>d.filter(([m,g])=>h<=g&&p>=m),c=b.mapLeaf(r),l=[],f=0;function u(d,h,p){let m=e[f++];if(!m)return null;let g=a(p,d,h);switch(m.
kind){case"Empty":return be;case"Pruned":return g.length>0?null:m.value;case"Leaf":{let y=Mi(b.mapPath(m.key));return y<d||y>h?null:(a(g,y,y).length>0&&l.push([m.key,m.value]),c([m.key,s(m.value)]))}case"\
Branch":{if(d===h)return null;let y=(d+h)/2n,w=u(d,y,g),v=w&&u(y+1n,h,g);return w&&v&&b.mapBranch([w,v])}}}return u(0n,Mi(Ml),i)===t&&f===e.length?l:null}function jw(r,e,t,n){let{operation:s}=e;x(n.kind==="Listing"&&s.kind==="List","Shape");let o=Hr(r,b.ask(e),n.statement),{heads:i}=o.value,{header:a,roots:c,through:l,rows:f}=n,u=Ct(a);x(i.length===1&&
Nr(u,i[0])&&u.stream===s.stream,"Head"),x(b.state(c)===a.state,"Link.Roots"),x(f.kind===t,"Shape");let d={first:s.from,last:l},h=f.kind==="Roster"?Sk(Ss(Er,f.value,c.roster,d,as)):f.kind==="Bans"?Ss(_,
f.value,c.bans,d):Ss(ra,f.value,c.invites,d);return x(h,"Rows"),x(h.length>0||l===Ml,"Range"),{statement:o,head:u,rows:h,next:qw(l)}}function Sk(r){return r?.every(([,e])=>On(e.naming))?r:null}function Kw(r,e,t){let[{operation:n},{statement:s,verdict:o}]=[e,Mn(r,e,t)];x(n.kind==="Offers"&&o?.kind==="Offers","Shape");let i=o.value,a=({circle:c,name:l},f)=>c>(i[f-1]?.circle??n.after)&&nt(l,E.
streamNameBytes);return x(i.every(a),"Shape"),{statement:s,offers:i,next:i[E.offers-1]?.circle??null}}function $w({deadline:r},e){return r>e.deadline+E.deadlineS}function Ww(r,e,t){x(t.kind==="Verdicts","Shape");let n=Hr(r,b.ask(e),t.value),{heads:s,verdicts:o}=n.value,[{operation:i},[a]]=[e,o];x(s.length===
0&&o.length===1,"Shape"),x(i.kind==="Seal"&&a?.kind==="Seal","Shape");let[{stream:c,tenure:l},f]=[i,a.value];return!f||f.content.kind==="Create"&&tn(r.group,f)===c?{statement:n,seal:null,creation:f}:(x(
f.content.kind==="Seal"&&f.author===r.tenures[l]?.key,"Seal"),x(Nt(f.author,Yt(r.group,c,f),f.signature),"Seal"),{statement:n,seal:{stream:c,position:f.content.position,entry:f},creation:null})}function Wd(r,e){let{members:t}=r.roots,n=r.tree.size-to(r.messages)-t;return{head:ci(r),settings:e,members:t,edits:n<0n?0n:n,tip:r}}function Ri(r){return r.kind==="Read"?r.value:r.kind==="Members"?r.
want:null}async function Ti(r,e,t,n,s){let{operation:o}=e,i=Ri(o);x(n.kind==="Snapshot"&&(o.kind==="Open"||i),"Shape");let a=Hr(r,b.ask(e),n.statement),{heads:c}=a.value,l=a.value.verdicts.at(-1),f=l?.
kind==="Pages"?l.value:null,u=a.value.verdicts.slice(0,f?-1:void 0),d=u.at(-1),h=new Map(d?.kind==="Returns"?d.value:[]);d?.kind==="Returns"&&u.pop();let p=o.kind==="Open",m=new Map((p?o.wants:i?[i]:[]).
map(L=>[L.stream,L]));x(u.length===(p?o.joins.length:0),"Shape");let g=u.map(L=>(x(L.kind==="Joined"||L.kind==="Refused","Shape"),L.kind==="Refused"?Ar(L.value):null));x(new Set(c.map(L=>L.stream)).size===
c.length&&n.streams.length===c.length,"Shape"),p?x((c[0]?.stream??r.group)===r.group,"Shape"):x(c.length===1&&c[0]?.stream===i?.stream,"Shape");let y=new Hn(r),w=0,v=n.streams.map((L,q)=>{let D=c[q],F=D&&
m.get(D.stream),Q=F!==void 0&&og(F.window),{tip:j,commits:G}=Mk(r,y,L,D,Q);x(vc(L.settings)===j.roots.settings&&On(...L.settings.namings),"Settings");let V=new An(L.settings.losses,Ae(r.current,0n));x(
V.fits(j.tree.size),"Settings");let A=Rk(e.user,j,L),P=o.kind==="Members"?o.users.map(Ce=>b.mapPath(Ce)):null,K=P?Ss(Er,L.membership,j.roots.roster,P,as):[];x(K?.every(([,Ce])=>On(Ce.naming)),"Rows");
let Z=h.get(j.stream);x(Z===void 0||A.floor<=Z&&Z<A.joined,"Membership");let ae=p&&(j.stream===r.group||(F?.known??null)!==null)?Lk(r,y,j,L):null;Ik(j,A,L,t.get(j.stream));let ne=G??(L.page?y.span(j,L.
page.span,L.page.skips,Q):[]),ve=[...ne],He=L.page?y.justify(j,L.settings,L.page,ne):[];new Ur().checkPage(r,{state:{tip:j,settings:L.settings},storedMember:A,page:ne});for(let Ce of ne)Tk(r,Ce,e.user,
A,L.settings),x(Ce.position===V.position(Ce.index),"Seal");return(L.page||w<E.pagesWeight)&&Ck(ne,F?.window??At(0),A.floor,j.tree.size),y.warrant(j.stream,A,[...ne,...He],L.warrants),L.page&&(w+=Ok(L.
page)),{tip:j,settings:L.settings,member:A,rows:K??[],numbering:V,seal:ae,page:ne,sent:ve}});x(Ek(v.map(({sent:L})=>L))===f,"Pages");let k=v[0]?.page.at(-1);k&&s?.(k.position+1n);let M=await y.finish(),
T=v.map(({tip:L,settings:q,member:D,rows:F,numbering:Q,seal:j,page:G})=>({state:Wd(L,q),member:eo(D,Q),storedMember:D,rows:F.map(([V,A])=>[V,eo(A,Q)]),numbering:Q,firstJoined:Q.position(h.get(L.stream)??
D.joined),seal:j&&M(j),page:G.map(V=>M(Ak(V,Q)))})),I=T.length===Wn;return{statement:a,refusals:g,streams:T,mayOmitCircles:I,disputed:[]}}function Gw(r,e){let t=r.streams.filter(e).map(({state:n})=>n.
head.stream);return{...r,streams:r.streams.filter(n=>!e(n)),disputed:t}}function Ek(r){let e=r.map(t=>{let n=t.flatMap(({purge:o},i)=>o===null?[]:[[BigInt(i),le(o)]]),s=t.flatMap(({index:o},i)=>{let a=t[i+
1]?.index??o;return a>o+1n?[[o+1n,a]]:[]});return t[0]?{start:t[0].index,count:BigInt(t.length),withheld:n,skipped:s}:null});return e.some(Boolean)?b.pages(e):null}function Ak(r,e){return r.purge===null?
r:{...r,purge:e.position(le(r.purge))}}function Ok({span:r,skips:e,purges:t}){return[r,...t].reduce((n,{slots:s})=>n+s.length+1536,e.length)}function Mk(r,e,t,n,s){let o=a=>{x(a&&Nr(Ct(a),n),"Head"),x(
ls(a)===r.current.number,"Tenure")};if(t.head){let{header:a,peaks:c,roots:l}=t.head;return o(a),{tip:ld(r.group,a,Br.EMPTY.fill(a.position,c),l)}}x(n&&t.page?.span.closing.length===0,"Head");let i=e.walk(
n.stream,t.page,s);return o(i.commits.at(-1)?.header),i}function Rk(r,{roots:e,tree:t},{settings:n,membership:s}){let o=b.mapPath(r),i=Ss(Er,s,e.roster,{first:o,last:o},as)?.[0]?.[1];x(i&&On(i.naming)&&
i.floor<=i.joined&&i.joined<t.size,"Membership");let a=n.full_since;return x(a===null||a>i.joined||i.floor===a,"Membership"),i}function Tk(r,e,t,n,{seal:s}){let[{index:o,header:i},a,c]=[e,e.entry?.content,
r.current.number];if(o===n.joined)x(i.time===n.joined_at&&vs(e,t),"Membership");else if(o===n.floor){let d=a?.kind==="Set"&&a.value.kind==="History"&&a.value.value;x((a?.kind==="Create"?a.history:d)===
"Full","Membership")}let l=e.position>=Ae(r.current,0n),[f,u]=s===null?[l,l]:[o>s,o>=s];x(f===i.tenure>=c&&u===ls(i)>=c,"Seal")}function Lk(r,e,t,{seal:n,settings:s}){let o=r.current.number;if(!n)return x(
s.seal===null&&(t.stream!==r.group||o===0||r.current.copied!==null),"Seal"),null;let i=e.single(t,n),{header:a}=i;return x(a.class==="Seal"&&ls(a)===o&&a.position===s.seal,"Seal"),i}function Ik(r,e,{known:t},n){
if(!n||(x(n.position<r.tree.size,"Rollback"),n.position<e.floor||Nr(ci(r),n)))return;x(t&&n.position<r.tree.size-1n&&Nr(Ct(t.header),n),"Fork");let s=Br.EMPTY.fill(n.position,t.peaks);x(s?.root()===t.
header.tree&&r.tree.descendsFrom(s.push(n.id),t.closing),"Fork")}function Ck(r,e,t,n){let{start:s,end:o}=oo(e,t,n),[i,a]=[r[0]?.index,r.at(-1)?.index];if(i===void 0||a===void 0){x(s===o,"Range");return}
x(pi(e)||a-i+1n===BigInt(r.length),"Skipped"),x(s<=i&&a<o,"Range"),x(ps(e)?i===s:a===o-1n,"Range"),x(r.filter(({header:c})=>c.class==="Message").length<=e.count,"Range")}async function Gd(r,e,t,n){let[{head:s},{joined:o}]=[r.state,r.storedMember],i=p=>p.find(({index:m})=>m===o),[a,{stream:c}]=[i(r.page),s],l=a&&vs(a,t.userKey);if(l)return l;let f=async(p,m,g)=>{let{statement:y,
streams:w}=await Ti(p,m,new Map(e===t.breaks?[[c,s]]:[]),g),v=e===t.breaks?i(w[0]?.page??[]):void 0,k=v&&vs(v,m.user);return x(k!==null,"Membership"),{statement:y,admitter:k}},u={stream:c,known:s.position,
window:{kind:"From",start:o,count:1}},{value:d,hangUp:h}=await t.ask({kind:"Read",value:u},f,{signal:n});if(h(),!d.answer.admitter)throw new W("NoAccess");return d.answer.admitter}var _k=1e3;async function*Vw(r,[e,t],n,{isGap:s=!1,ofMessages:o=!1}){let i=t,a=new Set,c=()=>{for(let f of a)f.abort(n.reason)},l=f=>{let[u,d]=[new AbortController,{start:f,count:Math.min(Number(i-f),
_k)}],h,p=()=>{},m=new Promise(v=>{p=v}),g=v=>{m.then(()=>{s&&v<i&&!u.signal.aborted&&(h??=l(v))})};a.add(u);let y=o?{kind:"MessagesFrom",...d,end:i}:{kind:"From",...d},w=r(y,u.signal,{linked:g,turn:m}).
finally(()=>a.delete(u));return w.catch(()=>{}),{start:f,take(){return p(),w.then(v=>({view:v,ahead:h}))}}};n.addEventListener("abort",c);try{for(let f=e,u;f<i;){n.throwIfAborted();let{view:d,ahead:h}=await(u?.
start===f?u:l(f)).take();i=Ve(i,d.numbering.position(d.state.head.position+1n));let p=d.page.filter(({position:g})=>g<i),m=p.at(-1);if(!m)return;yield p,[f,u]=[m.position+1n,h]}}finally{n.removeEventListener(
"abort",c),c()}}function Vd(r){return r instanceof Le&&["Rollback","Fork"].includes(r.failure)}function zw(r,e){return r instanceof te&&zt(r.errors).some(t=>t instanceof Le&&t.failure===e)}function zd(r){return r instanceof
Fe||r instanceof te&&zt(r.errors).some(Vd)}var Li=class extends Error{};async function Xw(r,{readAt:e,sealOf:t,endOf:n}){let{state:s,storedMember:o,page:i}=await e(r.position);if(r.position<o.floor||i.
some(({id:h})=>h===r.id))return null;let a=async h=>(await e(h)).page.find(({index:p})=>p===h),[c,l]=[o.floor,s.head.position];for(;c<l;){let h=(c+l)/2n,p=await a(h);if(!p)return null;ls(p.header)>r.tenure?
l=h:c=h+1n}if(c===o.floor){let{seal:h,creation:p}=await t(r.tenure),m=p&&(await n(r.tenure)).seal?.entry;if(p&&m&&$w(p,m))return{stream:r.stream,position:0n,entry:null};if(!h||h.position>=o.floor)throw new Li;
return h}let f=await a(c);if(f?.entry?.content.kind!=="Seal"||f.header.tenure!==r.tenure||(await a(c-1n))?.id!==f.header.previous)return null;let u={stream:f.stream,position:c,entry:f.entry};if(r.position>
c)return u;let d=await a(r.position);return d&&d.id!==r.id?u:null}function Yw({value:r,signature:e}){let t=cu(r.heads).slice(0,-1),n=new Map(r.heads.map(({id:s},o)=>[s,o]));return({id:s})=>{let o=n.get(s);if(o===void 0||t.length===0)return;let i=t.map((c,l)=>c[o>>l^
1]??be),a=[...r.verdicts,{kind:"Among",index:o,siblings:i}];return{value:{...r,heads:r.heads.slice(o,o+1),verdicts:a},signature:e}}}var Bk=3,Nk=2*Wn;function Jw(r){let e=r.hidden().map(t=>t.filter(({isOwn:n})=>!n));Hk(r,e.filter(t=>t.length>0))}function Zw(r,e){let t=new Map;for(let n of r.hidden().flat()){let s=n.statement;if(!(!s||
s.value.heads.length<2)){if(!t.has(s)){let o=e.tenures[s.value.tenure]?.key;t.set(s,o&&Rt(o,b.statement,s)?Yw(s):null)}n.statement=t.get(s)?.(n)??s}}}function Hk(r,e){let t=e.reduce((s,o)=>s+o.length,
0),n=Bk*Math.max(e.length,Nk);for(let s of e.sort((o,i)=>i.length-o.length)){let o=s.slice(0,-1),i=o.at(-1);if(t<=n||!i)return;let a=o.reduce((l,{tenure:f})=>Math.max(l,f),0),c=r.floor(i.stream);Pk(r,
o),r.add({stream:i.stream,position:i.position,id:be,tenure:a}),r.setFloor(i.stream,c),t-=o.length-1}}function Pk(r,e){let t=new Set(e);e[0]&&r.remove(e[0].stream,n=>t.has(n))}var uo=class{limitMs;running=null;failure=null;constructor(e){this.limitMs=e}async untilDone(e,t,n=performance.now()){let s=!1;for(let o=e();o;o=e()){let[i,a]=[o,this.failure&&this.failure.at>=n?this.
failure:null],c=a?n+this.limitMs-performance.now():1/0,l=f=>[(this.running??this.run(i(f))).then(()=>!0)];if(c<=0||!await it(l,c,t))throw a?.error;s=!0}return s}run(e){let t=n=>{this.running=null,n instanceof
te?this.failure={at:performance.now(),error:n}:n===void 0&&(this.failure=null)};return this.running=e.then(()=>t(),t),e}};var Uk=1e3,Xd=At(0),Qw={joins:[],tail:null,expected:[],windowOf:()=>Xd},Rl=class r{requester;cursors;heads=new Map;unasked=new Set;admitted=new Map;merged=new WeakSet;rewinds=0;tailing=!1;checks;pageSlotsMax=E.
slots;constructor(e,t=new io){this.requester=e,this.cursors=t,this.checks=new uo(e.timeLimitMs)}saved(){let e=i=>[...i].filter(a=>this.lasts(a)),[t,n]=[e(this.heads.values()),e(this.requester.ledger.receipts.
all())],s=n.filter(({isOwn:i})=>i).map(({id:i})=>i),o=new Set([...t,...n].flatMap(({statement:i})=>i??[]));return{heads:t,receipts:n,own:s,statements:[...o]}}restore(e){let{heads:t,receipts:n}=ki(e);for(let s of t)
this.hold(s);for(let s of n)this.requester.ledger.receipts.add(s)}merge(e){let[{heads:t,receipts:n},s]=[ki(e),this.requester.ledger.receipts],o=({stream:i,position:a,tenure:c,id:l})=>{let f=this.heads.
get(i);return(!f||a>f.position&&c>=f.tenure)&&!s.of(i).some(d=>d.id===l)};for(let{stream:i,position:a}of t)s.remove(i,c=>this.merged.has(c)&&c.position<a);for(let i of[...t,...n].filter(o))this.merged.
add(i),s.add(i)}lasts({stream:e,isOwn:t=!1}){return t||!this.unasked.has(e)}has(e){return this.heads.has(e)||this.requester.ledger.receipts.of(e).length>0}hold(e,t,n=[]){let{receipts:s}=this.requester.
ledger,o=this.heads.get(e.stream),i=({id:a})=>a===e.id||a===t?.id||n.some(c=>c.id===a);s.remove(e.stream,i),!o||i(o)?this.heads.set(e.stream,e):s.add(e)}hide(e,t){let{receipts:n}=this.requester.ledger,
s=this.heads.get(e);if(s&&s.position<t&&(this.heads.delete(e),n.add(s)),n.remove(e,o=>o.position<t&&!this.lasts(o)),t===en){for(let o of[this.unasked,this.admitted])o.delete(e);this.requester.ledger.hindsight.
leave(e)}n.setFloor(e,t)}snapshotOf({expected:e,windowOf:t,joins:n,tail:s},o){let i=()=>[...new Set([...this.heads.keys(),...e])],a=()=>i().map(c=>this.want(c,t(c)));return this.snapshot(()=>({kind:"O\
pen",joins:n,wants:a(),tail:s,home:null}),o)}async open(e,t){let{disputed:n}=this.requester.ledger;for(let[s,o]=[new Set(n.keys()),this.rewinds];;)try{return await this.confirmed(e,t)}catch(i){let a=[
...n.keys()].filter(c=>!s.has(c));if(a.length===0||!zd(i)||this.rewinds>o)throw i;for(let c of a)s.add(c)}}async confirmed(e,t,n=[]){let s=await this.snapshotOf(e,t);Y0(this.requester.record,s.value.chain.
group,s.value.answer);let{answer:o,breaks:i}=s.value;for(let a of o.streams){let{stream:c}=a.state.head;try{this.has(c)||await this.admit(a,i,o.statement,t.signal),await this.checkReceipts(a,t.signal);
let l=e.windowOf(c);ps(l)&&await this.checkFloor(a,i,l,t.signal)}catch(l){if(s.hangUp(),!Ii(l)||n.includes(c)&&i===this.requester.breaks)throw l;return this.confirmed(e,t,[...n,c])}}return s}async admit(e,t,n,s){
let{head:o}=e.state,i=await Gd(e,t,this.requester,s);if(t!==this.requester.breaks)throw new W("NoAccess");i!==this.requester.userKey&&this.unasked.add(o.stream),this.hold({...o,tenure:n.value.tenure,statement:n},
void 0,e.page)}async probe(e){let{value:t,hangUp:n}=await this.open(Qw,{signal:e});return n(),t.answer}async read(e,t,n,s=!1,o={}){let i=[..."start"in t?[t.start]:[],..."end"in t?[t.end]:[]];for(let a=0;a<
3;a++){let c=this.requester.losses.numbering(e),l=await this.readIndexes(e,wd(t,f=>c.index(f)),n,{isGap:s,...o});if(i.every(f=>l.numbering.index(f)===c.index(f)))return l}throw new te([new Je("the gro\
up's authority",new Le("Settings"))])}async readIndexes(e,t,n,s){let{breaks:o}=this.requester,i=await this.readPage(e,t,n,s);try{return await this.checkReceipts(i,n),await this.checkFloor(i,o,t,n),i}catch(a){
if(!Ii(a)||o===this.requester.breaks)throw a;return this.readIndexes(e,t,n,s)}}async checkFloor(e,t,n,s){let[{stream:o,position:i},{floor:a,joined:c}]=[e.state.head,e.storedMember];n.kind==="MessagesB\
efore"&&e.page.length>0||a<=oo(n,0n,i+1n).start||this.admitted.get(o)===c||(await Gd(e,t,this.requester,s),t===this.requester.breaks&&this.admitted.set(o,c))}async makeRoomForReceipt(e,t,n){let{receipts:s}=this.
requester.ledger,o=()=>{let i=s.floor(e);return s.within(e,i,en).length<t0?null:s.oldestWindow(e,i,en)};try{return await this.readReceipts(e,en,o,t,n)}catch(i){if(!Ii(i)&&!this.requester.ledger.disputed.
has(e))throw i;return(await this.snapshotOf(Qw,{signal:t})).hangUp(),await this.readReceipts(e,en,o,t,n),!0}}checkReceipts({state:{head:e},storedMember:t},n){return this.checkReceiptsIn(e.stream,t.floor,
e.position,n)}async checkReceiptsIn(e,t,n,s){let{receipts:o}=this.requester.ledger,i=()=>o.oldestWindow(e,Ve(o.floor(e),t),n);await this.readReceipts(e,t,i,s)}readReceipts(e,t,n,s,o){let i=c=>async l=>{
let{floor:f}=(await this.readPage(e,c,l)).storedMember;if(this.requester.ledger.receipts.within(e,t,f).length>0)throw new W("NoAccess")},a=()=>{let c=n();return c&&i(c)};return this.checks.untilDone(a,
s,o)}async readPage(e,t,n,s={}){let[o,i]=[Math.min(t.count,this.pageSlotsMax),performance.now()],a=0,c=l=>{a+=l};try{let l=()=>({kind:"Read",value:this.want(e,{...t,count:o})}),{value:f,hangUp:u}=await this.
snapshot(l,{...s,signal:n,heard:c});return u(),o===this.pageSlotsMax&&performance.now()-i<this.requester.timeLimitMs/4&&(this.pageSlotsMax=Math.min(2*o,E.slots)),f.answer.streams[0]}catch(l){let f=Math.
floor(a/E.bodyBytes);if(!(l instanceof te)||f===0||o<=1)throw l;return this.pageSlotsMax=Math.ceil(Math.min(f,o)/2),this.readPage(e,{...t,count:this.pageSlotsMax},n,s)}}pages(e,t,n,s,{isGap:o=!1,ofMessages:i=!1}={}){
return Vw((c,l,f)=>this.read(e,c,l,o,f),[t,n],s,{isGap:o,ofMessages:i})}async members(e,t,n){let s=new Map;for(let o=0;o<t.length;o+=E.namedUsers){let i=t.slice(o,o+E.namedUsers),a=()=>({kind:"Members",
want:this.want(e,Xd),users:i}),{value:c,hangUp:l}=await this.snapshot(a,{signal:n});l();let f=c.answer.streams[0];await this.checkReceipts(f,n);for(let[u,d]of f.rows)s.set(u,d)}return s}async*list(e,t,n){
let s=be;for(;s!==null;){let o={kind:"List",stream:e,map:t,from:s,rows:Uk},[i,{breaks:a}]=[this.heads.get(e),this.requester],c=[...this.requester.ledger.receipts.of(e),...i?[i]:[]],l=(p,m,g)=>{let y=jw(
p,m,t,g);return a===this.requester.breaks&&ey(c,[y.head]),y},{value:f,hangUp:u}=await this.requester.ask(o,l,{signal:n}).catch(p=>this.yieldToSeals(p,n,e));u(),this.checkUndisputed(e);let d={...f.answer.
head,tenure:f.chain.current.number,statement:f.answer.statement};d.id!==this.heads.get(e)?.id&&this.requester.ledger.receipts.add(d),await this.checkReceiptsIn(e,d.position,d.position+1n,n);let h=this.
requester.losses.numbering(e);h.base!==Ae(f.chain.current,0n)&&({numbering:h}=await this.read(e,Xd,n)),f.breaks===this.requester.breaks&&(yield{rows:f.answer.rows,numbering:h},s=f.answer.next)}}async*offers(e){
let t=be;for(;t!==null;){let{value:n,hangUp:s}=await this.requester.ask({kind:"Offers",after:t},Kw,{signal:e});s(),yield*n.answer.offers,t=n.answer.next}}want(e,t){return{stream:e,known:this.heads.get(
e)?.position??null,window:t}}async yieldToSeals(e,t,n){let{chain:s,ledger:o}=this.requester;if(!s||!zd(e))throw e;n&&this.checkUndisputed(n),zw(e,"Fork")&&await this.seekProof(t);let i=new r(this.requester.
blank()),a=({stream:d,tenure:h})=>h<s.current.number&&!o.disputed.has(d),c=[...this.heads.values(),...o.receipts.all()].filter(a);c.sort((d,h)=>Number(d.position-h.position));let l=e instanceof Fe?[e]:
[],f=d=>async h=>{let{value:p,hangUp:m}=await this.requester.ask({kind:"Seal",stream:d,tenure:h},Ww,{signal:t});return m(),p.answer};for(let d of new Set(c.map(({stream:h})=>h))){let h={readAt:m=>i.readPage(
d,{kind:"From",start:m,count:1},t),sealOf:f(d),endOf:f(s.group)},p=0n;try{for(let m of c.filter(g=>g.stream===d)){p=m.position;let g=await Xw(m,h);if(!g)continue;let y=c.map(w=>w.tenure===m.tenure?o.beyondSeal(
s,w,g):null);l.push(new Fe(y.find(Boolean)??null)),this.giveUp(m,Ve(m.position,g.position),i.heads.get(d));break}}catch(m){if(Ii(m))continue;if(m instanceof Li){d!==s.group&&o.disputed.set(d,p);continue}
if(l.length===0)throw m;break}}throw n&&l.length===0&&this.checkUndisputed(n),o.proof?.tenures.every(d=>d===s.current.number)&&l.every(d=>d===e)&&l.push(new Fe(o.proof?.evidence??null)),l.find(({evidence:d})=>d)??
l[0]??e}checkUndisputed(e){if(this.requester.ledger.disputed.has(e))throw new Fe(null)}withoutDisputed(e){let{disputed:t}=this.requester.ledger,n=Gw(e,({state:s,storedMember:o})=>o.floor<=(t.get(s.head.
stream)??-1n));for(let s of t.keys())n.disputed.includes(s)||t.delete(s);for(let s of n.disputed)this.hide(s,en);return n}async seekProof(e){let{requester:t,heads:n}=this,s=async(o,i,a)=>{let c=await Ti(
o,i,new Map,a);return t.ledger.keepProof(o,n,a),c};for(let{stream:o,position:i,statement:a}of[...n.values()]){if(t.ledger.proof)return;if(!a)continue;let c={stream:o,known:null,window:{kind:"From",start:i,
count:1}};try{(await t.ask({kind:"Read",value:c},s,{signal:e})).hangUp()}catch(l){if(!Ii(l))return}}}giveUp({stream:e,tenure:t},n,s){this.heads.get(e)?.tenure===t&&this.heads.delete(e),this.requester.
ledger.forget(e,t),s&&this.hold(s),this.cursors.rewind(e,this.requester.losses.numbering(e).position(n)),this.rewinds++}crossLoss(e,t){let{ledger:n,losses:s}=this.requester;s.setAside(e,[...this.heads.
values(),...n.receipts.all()]);for(let l of[this.heads,this.unasked,this.admitted,n])l.clear();let i=e.tenures.filter(({copied:l,record:f})=>l!==null&&!t.has(f)).find(({loss:l})=>t.tenures.some(f=>f.loss===
l)),{cursors:a,left:c}=this.cursors.saved();if(i)for(let[l]of[...a,...c])this.cursors.rewind(l,Ae(i,0n))}snapshot(e,t){let n=e(),s=Ri(n)?.stream;return this.continuation(e,t).catch(o=>this.yieldToSeals(
o,t.signal,s))}async continuation(e,{linked:t,turn:n,...s}){let{ledger:o}=this.requester,{receipts:i}=o,a=({stream:I})=>!o.disputed.has(I),c=()=>({operation:e(),held:new Map([...this.heads].filter(([,
I])=>a(I))),promised:i.all().filter(a),breaks:this.requester.breaks}),{operation:l,held:f,promised:u,breaks:d}=c(),h=()=>(d!==this.requester.breaks&&({operation:l,held:f,promised:u,breaks:d}=c()),l),p=new Map,
m=()=>{let I=Iw([...f.values(),...u].filter(({stream:F})=>F===(Ri(l)?.stream??F))),L=[...new Set(I.flatMap(({statement:F})=>F?.signature??[]))],q={salt:Et(16),signatures:L},D=Dd(q);return p.set(b.nonce(
D).slice(0,32),{named:I,precedents:q}),D},g=new WeakMap,y=async(I,L,q)=>{try{let D=await Ti(I,L,f,q,t);return ey(u,D.statement.value.heads),g.set(D,q),D}catch(D){if(!Vd(D))throw D;o.keepProof(I,f,q);let F=p.
get(L.nonce);throw F&&o.keepRollback(I,F.named,{ask:L,precedents:F.precedents},q),D}},w=await this.requester.ask(h,y,{...s,secret:m}).finally(()=>n),{chain:v}=w.value;if(v.current.record!==this.requester.
chain?.current.record)return w.hangUp(),this.continuation(e,s);let k=l.kind==="Open"?this.withoutDisputed(w.value.answer):w.value.answer,{statement:M}=k;try{let I=Ri(l);I&&this.checkUndisputed(I.stream);
let L=k.streams.flatMap(({page:q})=>q);o.record(v,M,L);for(let q of k.streams)o.hindsight.checkPage(v,q)}catch(I){throw w.hangUp(),I instanceof Le?new te([new Je("the group's authority",I)]):(o.keepProof(
v,f,g.get(w.value.answer)),I)}let T=l.kind!=="Open"||this.hasRoomFor(M.value.heads);for(let{state:I,storedMember:L,page:q,numbering:D}of k.streams){let{survivors:F,rewind:Q}=this.requester.losses.follow(
v,I.head.stream,D);for(let G of F)i.add(G);if(Q!==null&&this.cursors.renumber(I.head.stream,Q),!T&&I.head.stream!==v.group&&!this.has(I.head.stream))continue;let j=f.get(I.head.stream);this.hide(I.head.
stream,L.floor),i.trees.set(I.head.stream,I.tip.tree),this.hold({...I.head,tenure:v.current.number,statement:M},j&&j.position>=L.floor?j:void 0,q)}if(l.kind==="Open"){let I=new Set(k.streams.map(({state:L})=>L.
head.stream));for(let{stream:L}of[...f.values(),...u])I.has(L)||this.hide(L,en)}return Jw(i),Zw(i,v),{...w,value:{answer:k,chain:v,breaks:d}}}hasRoomFor(e){let t=[...this.heads.values(),...this.requester.
ledger.receipts.all(),...e];return new Set(t.map(({stream:n})=>n)).size<=Wn}};function Ii(r){return r instanceof W&&r.refusal==="NoAccess"}function ey(r,e){let t=new Map(e.map(({stream:n,position:s})=>[
n,s]));for(let{stream:n,position:s}of r)x(s<=(t.get(n)??s),"Rollback")}var Dk=5,Tl=class{parts;courier;removals;restoring=null;last=Promise.resolve();constructor(e,t){this.parts=e,this.courier=t,this.removals=new _n(e.requester,"Removals")}async reviveRemovals(){let{fates:e,
record:t,userKey:n}=this.parts.requester,s=o=>{let[{status:i},a]=[o,st(o)];return i.kind==="Refused"&&i.refusal==="NoSuchTarget"&&a?.kind==="Kick"?a.user:n};for(let[o,i]of e.thwarted()){let a=[...new Set(
[n,...i.map(s)])],c=await this.parts.reader.members(o,a,$()).catch(f=>{if(f instanceof te)throw f}),l=c?.get(n)?.role;for(let f of i.filter(u=>l&&c?.has(s(u))))(l!=="Member"||st(f)?.kind==="Retract")&&
t.change(f,{judged:null})}}restoreRemovals(){return this.removals.work()===0?null:(this.restoring??=this.runRounds(this.removals,!1).finally(()=>{this.restoring=null}),this.restoring)}dismiss(e){let t=this.
listed(e);t&&this.parts.requester.record.change(t,Nc)}repeat(e){let t=this.last.then(()=>this.repeatNow(e));return this.last=t.catch(()=>{}),t}listed({addressed:e,position:t}){let{fates:n}=this.parts.
requester,s=n.at(e.stream,t);return s&&n.listed(s)?s:void 0}async repeatNow(e){let{keeper:t,requester:n,reader:s,directory:o}=this.parts;await t.persist();let[{record:i},a]=[n,this.listed(e)];if(!a)return null;
i.change(a,{status:{kind:"Waiting"},judged:n.chain?.current.record??null,isTold:!1});let c=await this.runRounds(new _n(n,a),Cc(e.addressed.entry.content)),l=i.latest(a);if(!l||l.status.kind==="Sent"||
l.status.kind==="Discarded")return c;if(this.isNeedless(l))return i.change(l,{isTold:!0}),null;if(l.status.kind==="Refused")throw Lr(e.addressed,l.status.refusal);if(l.status.kind==="OverQuota")throw new wt(
l.status.quota);let f=(await s.probe($())).streams.map(({state:u})=>u.head.stream);throw f.includes(l.stream)?new Tt([l.addressed??e.addressed],new W("DeadlinePassed")):f.includes(o.group)?new W("NoAc\
cess"):new fr}isNeedless({status:e,addressed:t,stream:n,number:s}){if(e.kind!=="Refused"||!t)return e.kind==="Lost";if(e.refusal!=="NoSuchTarget")return e.refusal==="AlreadyMember";let o=t.entry.content;
return this.parts.requester.record.all().some(i=>{let a=i.stream===n?st(i):null;if(o.kind==="Kick")return a?.kind==="Unban"&&a.user===o.user&&s<i.number;if(o.kind==="Unban")return a?.kind==="Kick"&&a.
user===o.user&&i.number<s;let c=a?.kind==="Offer"?a.user:a?.kind==="Invite"&&a.key;return o.kind==="Revoke"&&c===o.key})}async runRounds(e,t){let n;for(let[s,o]=[e.work(),0];s>0;s=e.work())if(t&&await this.
restoreRemovals(),n=(await this.courier.round(e)).at(-1),o=e.work()<s?0:o+1,o>Dk)throw new te([new Error("the authority gives no final verdict")]);return this.parts.hastenOutbox(),n??null}};var Fk=r=>["Lied","Declined"].includes(`${oc(r)}`),Ll=class{router;probeErrors=[];sourceErrors=[];checkErrors=[];homeHasSpoken=null;isHelping=!1;errand=new AbortController;challenge=null;constructor(e){
this.router=e}act(e){let{router:t}=this;(e.type==="Probe"||e.type==="Vouch")&&this.help("Home","Unavailable"),e.type==="Probe"?this.probe(e.limit):e.type==="Search"?this.search(e.source,e.limit):e.type===
"Check"&&t.user.home?this.check(t.user.home,e.limit):e.type==="Vouch"?this.vouch():e.type==="Cancel"?this.errand.abort():e.type==="Close"&&t.authority?.disconnect()}heed(e,t){let{directory:n,user:s}=this.
router;e.kind==="Chain"&&n.learn(e.value,s.home?.server);let o=e.kind==="Status"&&e.value.kind==="Check"&&e.value.value;return o&&o.server===n.chain?.current.server&&(this.challenge={asked:o,address:t},
this.router.tell({type:"Challenged"})),e.kind==="Chain"}help(e,t){let{directory:n,authority:s}=this.router,o=t==="Behind"&&e==="Direct"&&s;if(this.isHelping||!(o||t==="Unavailable"||t==="CutOff"))return;
this.isHelping=!0;let i=()=>{this.isHelping=!1};(o?n.show(s):Zg(this.router)).then(i,i)}async pingUntilSilent(e,t){let{directory:n}=this.router,s=o=>e.call({kind:"Chain",group:n.group,...n.held},o);for(;;){
await Lt(E.idleStatusRepeatMs+E.statusPeriodMs,t);let{outcome:o}=await Xt(s,Ir(0),t);if(o==="Silent"||o==="Failed")return}}async probe(e){let{signal:t}=this.renew(),n=i=>this.time(null,i,e),{outcome:s,
errors:o}=await Xt(n,e,t,this.router.authority??void 0);t.aborted||(this.probeErrors=o,this.router.tell({type:"Probed",outcome:s}))}async check(e,t){let n=new AbortController;this.homeHasSpoken=Lt(E.firstStatusMs+
e.path.timeoutMs(),n.signal).catch(()=>{});let s=(a,c)=>{let l=this.heed(a,c);if(n.abort(),a.kind==="Status"&&a.value.kind==="CutOff")throw new Error("it is cut off");return l},{outcome:o,errors:i}=await Xt(
a=>this.time(e,{...a,isInterim:s},t),t,$());n.abort(),this.checkErrors=i,this.router.tell({type:"Checked",outcome:o})}async time(e,t,n){let s=e??this.router.authority;if(!s)throw new Error("no address\
 to call");let{request:o,accept:i}=this.router.askTime(e?.server??null,n),{first:a}=await s.call(o,t);if(await i(a)===null){if(e||s===this.router.authority)throw new Error("its tenure has ended");return this.
time(null,t,n)}}async search(e,t){let{router:n}=this,{directory:s,user:o}=n,{signal:i}=this.renew(),a=n.authority?.addresses.join(),c=[...s.searchLinks().filter(m=>m.addresses.join()!==a),...o.home?[o.
home]:[]],[l,f]=[c[e],performance.now()],u=e>0?this.sourceErrors:[];l&&this.sourceErrors.length===0&&(this.sourceErrors=[new Je(`${l.addresses}`,"no answer")]);let{outcome:d,errors:h}=l?await Xt(m=>s.
ask(l,m),t,i,l):await Promise.resolve({outcome:"Failed",errors:[]});if(l&&d==="Answered"&&n.corroboration.heard(l,performance.now()-f),l!==o.home&&!(l?.server===n.authority?.server&&n.isDirect)&&l?.disconnect(),
i.aborted)return;this.sourceErrors=[...u,...h];let p=e+1>=c.length;p&&!n.authority&&n.failHopeless(m=>s.usable?Fk(m):!!Vu(this.sourceErrors)),n.tell({type:"Searched",outcome:d,is_last:p})}async vouch(){
let[{authority:e,user:t},n]=[this.router,this.challenge];if(!e||!t.home||!n)return;let s=t.home.at(n.address);await Xt(async i=>{let{first:a}=await e.call({kind:"Attest",value:n.asked.nonce},i);a.kind===
"Attested"&&await s.call({kind:"Reached",value:a.value},i)},Ir(0),$()),this.router.isDirect||e.disconnect()}renew(){return this.errand=new AbortController,this.errand}};var Il=class{router;request;terms;caller;errors={Home:[],Direct:[]};way="Home";isAnswered=!1;calls={};abort=()=>this.reject(this.terms.signal.reason);constructor(e,t,n,s){this.router=e,this.request=t,
this.terms=n,this.caller=s,n.signal.addEventListener("abort",this.abort)}send(e,t){let n=e==="Home"&&this.calls.Home?.signal.aborted===!1;this.drop("Direct",e),n&&this.terms.lane==="live"&&t?.disconnect();
let s=new AbortController;[this.calls[e],this.way]=[s,e];let{signal:o}=s;t&&this.ask(e,t,o).catch(i=>o.aborted||this.reject(i))}reopen(){this.calls[this.way]?.abort(this.way==="Home"?new Error("the ho\
me has failed a request"):new Zs)}reject(e){this.isAnswered||(this.hangUp(),this.caller.reject(e))}hangUp(){this.terms.signal.removeEventListener("abort",this.abort),this.drop("Home","Direct"),this.router.
end(this.request)}drop(...e){for(let t of e)this.calls[t]?.abort()}async ask(e,t,n){let{router:s,request:o,terms:i}=this,a=i.attempt(e==="Home"?t.server:null,s.timeLeftMs(o));this.errors[e].length===0&&
(this.errors[e]=[new Je(t.addresses.join(),"no answer")]);let c=i.purpose??(i.lane==="history"||i.kind==="Reopen"?"Upkeep":"Live");s.corroboration.askAhead(e,c);let l;try{l=await t.call(a.request,{lane:i.
lane,wanted:s.corroboration.wanted(e,c),signal:n,isInterim:(d,h)=>{let p=this.heed(e,d,h);return p&&s.corroboration.askAhead(e,c),p},heard:d=>{i.heard?.(d),this.tell(e,{Heard:d})},silent:()=>{i.troubled?.(),
this.tell(e,"Silent")}})}catch(d){if(n.aborted||!(d instanceof te))throw d;return this.fail(e,d.errors)}let{first:f,address:u}=l;f.staples&&await s.corroboration.takeStaples(t,e,c,f.staples),f.kind!==
"Problem"&&f.kind!=="Chain"&&await s.corroboration.wait(e,c,s.timeLeftMs(o),n),e==="Direct"&&await s.errands.homeHasSpoken,n.throwIfAborted(),f.kind==="Problem"&&f.value.kind==="UnknownGroup"&&t.avoid(
u);try{let d=await a.accept(f);if(n.aborted)return;d===null?this.discard(e,t,l):this.win(e,d,t,l)}catch(d){n.aborted||this.fail(e,[new Je(u,d)])}}discard(e,t,{address:n,first:s}){this.drop(e),this.terms.
lane==="live"&&s.kind==="Snapshot"&&t.disconnect([n]),this.fail(e,[new Je(n,new Error("its tenure has ended"))])}win(e,t,n,{address:s,next:o}){let{router:i}=this,a=e==="Direct"&&this.calls.Home?.signal.
aborted===!1;this.drop(e==="Home"?"Direct":"Home"),a&&i.user.home?.disconnect(),[this.isAnswered,this.way]=[!0,e],this.tell(e,"Answered"),this.caller.resolve({value:t,isViaHome:e==="Home",hangUp:()=>this.
hangUp(),next:async(c,l)=>{let d=await o(c,h=>i.errands.pingUntilSilent(n.at(s),h),h=>(l(),n.avoid(s),i.exchange("live",{signal:h,purpose:"Upkeep"},i.askTime).then(({hangUp:p})=>p(),()=>{}))).catch(h=>{
if(h instanceof Zs)return{kind:"Renew"};throw h});return d?.kind==="Status"&&this.heed(e,d,s),d},end:c=>{c&&!this.calls[e]?.signal.aborted&&n.avoid(s),this.fail(e,[new Je(s,c)]),this.hangUp()}})}heed(e,t,n){
let{router:s}=this;if(e==="Direct")return!1;if(t.kind==="Status"){let o=t.value.kind!=="Waiting"&&t.value.kind!=="Idle";o&&!this.isAnswered&&this.terms.troubled?.(),o&&(this.errors.Home=[new Je(n,"it \
cannot reach the group's authority")]);let i=s.directory.usable&&!s.authority;t.value.kind==="CutOff"&&!i&&this.fail(e,this.errors.Home,"CutOff")}return s.errands.heed(t,n)}fail(e,t,n=oc(t)){this.calls[e]?.
abort(t[0]),this.errors[e]=t,this.router.errands.help(e,n),this.tell(e,{Failed:n==="Unavailable"&&this.terms.isGap?{Busy:0}:n}),!this.isAnswered&&Object.values(this.calls).every(s=>s.signal.aborted)&&
this.terms.troubled?.()}tell(e,t){this.router.tell({type:"Call",request:this.request,way:e,news:t})}};var qk=1.5,Cl=class{user;directory;askTime;errands;corroboration;id;exchanges=new Map;place=null;constructor(e,t,n){this.user=e,this.directory=t,this.askTime=n,this.id=e.dispatcher.add(this),this.errands=
new Ll(this),this.corroboration=new ol(e,t),t.changed=()=>this.noteChange()}get authority(){let{authority:e}=this.directory;return e?.addresses.length?e:null}get isDirect(){return[...this.exchanges.values()].
some(({way:e})=>e==="Direct")}get isAtHome(){return this.user.dispatcher.isAtHome(this.id)}get isRelayed(){return this.isAtHome&&this.directory.isRelay(this.user.home?.server??null)}exchange(e,t,n){return new Promise(
(s,o)=>{let{signal:i,isGap:a,limitMs:c=this.user.timeLimitMs*(a?qk:1)}=t,l=t.kind??(a?"Gap":"Plain");i.throwIfAborted(),this.noteChange();let f=this.user.dispatcher.hold(this);this.exchanges.set(f,new Il(
this,f,{...t,lane:e,attempt:n},{resolve:s,reject:o}));let u=Math.min(Math.max(Math.ceil(c),0),Number.MAX_SAFE_INTEGER);this.tell({type:"Begin",request:f,kind:l,limit:u})})}end(e){this.user.dispatcher.
release(e),this.exchanges.delete(e)&&this.tell({type:"End",request:e})}timeLeftMs(e){return this.user.dispatcher.timeLeftMs(this.id,e)}tell(e){this.user.dispatcher.tell(this.id,e)}act(e){let t="reques\
t"in e?this.exchanges.get(e.request):this.errands.act(e);t&&(e.type==="Send"?t.send(e.way,e.way==="Home"?this.user.home:this.authority):e.type==="Reopen"?t.reopen():t.reject(this.errorOf(t.errors)))}failHopeless(e){
for(let t of this.exchanges.values())e(t.errors.Home)&&t.reject(this.errorOf(t.errors))}noteChange(){let{authority:e,directory:t,place:n}=this,s=`${t.tenure} ${t.usable?.current.key} ${e?.addresses}`;
if(this.place={name:s,authority:e,hints:t.hints},n?.name!==s?this.tell({type:"Moved",is_located:e!==null}):n.hints!==t.hints&&this.tell({type:"Hinted"}),n?.authority?.server!==e?.server){for(let o of this.
exchanges.values())o.isAnswered&&o.way==="Direct"&&o.reopen();n?.authority?.disconnect()}}errorOf({Home:e,Direct:t}){let{checkErrors:n,probeErrors:s,sourceErrors:o}=this.errands,i=[...e,...this.directory.
usable?t.length>0?t:s:o];this.user.dispatcher.isAtHome(this.id)||i.push(...n.filter(({cause:c})=>Ze(c,"NotRegistered")));let a=this.user.home?.server===this.directory.chain?.current.server;return ts(i,
t.length>0?t:a?e:[])}};async function ty(r,e,t,n){x(n.kind==="Tail","Shape");let{heads:s,request:o,tenure:i}=n.statement.value,a=s[0]&&t.get(s[0].stream);x(a,"Shape");let c=Rc(r,n.statement);x(o===null,"OtherRequest");let l=new Hn(
r),f=[],{tip:u,settings:d}=a,h=u.tenure;for(let g of n.steps){if(g.kind==="Slots"){let y=l.link(u,g.value,E.slots-f.length);for(let w of y.commits)Hd(w,d),Pd(w,d),w.entry&&(d=tl(d,w.entry,w.index)),h=
w.header.tenure,f.push(w);u=y.tip}else u=l.skip(u,g.value,e);x(vc(d)===u.roots.settings,"Settings")}x(!l.isOwedASlot,"Skipped"),x(s.length===1&&Nr(ci(u),s[0]),"Head"),x(i>=h,"Tenure"),Ud(f),x(On(...d.
namings),"Settings"),new Ur().check(r,f),l.warrant(u.stream,null,f,n.warrants);let p=await l.finish(),m=kw(f).filter(({header:g})=>e!=="Heads"||g.class!=="Message");return{statement:c,commits:m.map(p),
state:Wd(u,d)}}var _l=class{cursors;group;mayHaveShown;delivered=new Map;constructor(e,t,n){this.cursors=e,this.group=t,this.mayHaveShown=n;let s=e.saved();for(let[o,{messages:i}]of[...s.cursors,...s.left])this.delivered.
set(o,i)}get hasMetLoss(){let{delivered:e,cursors:t}=this;return[...e.values()].some(n=>n>le(n))||[...t.trails.values()].some(n=>n.loss>0)}hasUntold(e){return[...this.cursors.trails.values()].some(t=>new ms(
t).settleUnseen(vd(e)))}settle({streams:e},t,n){let{cursors:s}=this,o=new Map;for(let i of s.isResumed?e:[])o.set(i.state.head.stream,this.settleShown(i,t.current.loss,n));for(let[i,a]of s.trails){let c=!o.
has(i)&&a.loss!==t.current.loss&&a.settleUnseen(vd(t));c&&(o.set(i,[c]),this.group.rewind(i,c.start),this.delivered.delete(i))}return[...o].flatMap(([i,a])=>a.map(c=>({stream:i,...c})))}settleShown({state:e,
numbering:t,member:n,firstJoined:s},o,i){let{stream:a}=e.head,[c,l]=[this.cursors.progress(a),this.cursors.trails.get(a)],f=this.delivered.get(a)??c?.messages??0n,u=Ve(f,c?.messages??f);this.delivered.
set(a,t.renumbered(u));let h=(i||u<f||!this.cursors.get(a)?t.lostSince(u,f):[]).filter(g=>u<f||g.start<f||l?.hasMet(g)||this.mayHaveShown(a,g)),p=l&&l.loss!==o?l.settleShown(o,t):[],m=l?.fallTo(n.floor);
if(m){let{commits:g,messages:y}=m[1].messages===0n?xr(s):m[1];this.group.rewind(a,Ve(y,m[0]),g),this.delivered.delete(a),p.push({start:m[0],end:t.keptBefore(u)})}return[...h,...p.filter(g=>g.start<g.end&&
(u===f||g.start<u))]}};async function*ry(r,e,t,n){let s=r.flatMap(({view:{state:o,numbering:i,page:a},cursor:c})=>{let[l,f]=[c.messages,i.position(o.head.position+1n)];return l<f&&a.at(-1)?.index!==o.head.position?[()=>t.read(
o.head.stream,{kind:"MessagesBefore",start:l,end:f,count:e},n,!0)]:[]});for(;s.length>0;)for(let{state:o,page:i}of await Promise.all(s.splice(0,8).map(a=>a()))){let a=i.filter(({isSkippable:c})=>!c);a.
length>0&&(yield{kind:"Newest",stream:o.head.stream,commits:a})}}function ny(r){return JSON.stringify(r,function(e,t){let n=this[e];return typeof n=="bigint"?{$u64:String(n)}:n instanceof Uint8Array?{$bytes:Om.encode(n)}:n instanceof Map?{$map:[...n]}:t})}var jk=3e4,Bl=class{reader;signal;wake;told=null;timer;reads=0;isAnnounced=!1;hasNews=!1;constructor(e,t,n){this.reader=e,this.signal=t,this.wake=n,t.addEventListener("abort",()=>clearTimeout(this.timer))}announce(){
this.isAnnounced||this.read(),this.isAnnounced=!0}takeNews(){let{hasNews:e}=this;return this.hasNews=!1,e}async read(){clearTimeout(this.timer);let e=++this.reads,t=await this.list().catch(()=>null);if(e!==
this.reads||this.signal.aborted)return;t?.length!==0&&(this.timer=setTimeout(()=>this.read(),jk));let n=t&&ny(t);!this.isAnnounced&&(n===null||n===this.told)||([this.told,this.isAnnounced,this.hasNews]=
[n,!1,!0],this.wake())}async list(){let e=[];for await(let t of this.reader.offers(this.signal))e.push(t);return e}};var Kk=800,sy=r=>r.filter(({header:e})=>e.class==="Message"),oy=r=>sy(r).filter(({entry:e})=>e);function iy(r,e){let t=sy(e);return t.length<r.count||2*oy(e).length>=r.count?ig(r,e.filter(({header:n})=>n.
class!=="Purge").length,t.length):e.find(({position:n})=>n===t[0]?.purge)?.entry?.content.kind==="Expire"?0:Math.max(Math.min(t.length,Kk-t.length),0)}function ay(r,e){let t=oy(e).at(-r.count);return t?
e.slice(e.indexOf(t)):e}var Nl=1e4,$k=2e3,Hl=class{parts;wake;isAnswered=!0;dueAt;earlyAt;looksLive=!1;underWay=[];outcomes=[];owed=null;receipt=null;newestReceipt=null;removals=new Map;lapse=null;constructor(e,t){this.parts=
e,this.wake=t,[this.dueAt,this.earlyAt]=[this.nextDue(),this.nextEarly()]}setLooksLive(e){e&&!this.looksLive&&this.earlyAt<=performance.now()&&(this.earlyAt=this.nextEarly()),this.looksLive=e}hasten(){
this.dueAt=Number.NEGATIVE_INFINITY,this.wake()}retry(){this.isAnswered||(this.dueAt=Math.min(this.dueAt,performance.now()+Nl*Math.random()))}settle(){this.lapse||(this.lapse={at:performance.now()+nl.
alone,isChecked:!1},this.parts.requester.restsOnVouches&&(this.dueAt=Math.min(this.dueAt,this.lapse.at))),this.removals.clear(),[this.owed,this.isAnswered]=[null,!0],this.outcomes=this.outcomes.filter(
e=>"error"in e&&e.error instanceof Fe)}noteRemoval({stream:e,position:t}){this.removals.set(e,t)}noteReceipt(e){this.newestReceipt=e,this.wake()}waited(e){for(let t of[this.owed,this.receipt])t&&(t.graceMs-=
e)}poll(e,t){for(let s of this.outcomes.splice(0)){if("error"in s){if(s.error instanceof Fe)throw s.error;if(!(s.error instanceof te))return null;this.isAnswered=!1;continue}if(Wk(s.shown,s.before))return null;
this.isAnswered=!0,this.owed??={shown:s.shown,graceMs:Nl}}if(this.owed&&this.isMet(this.owed.shown,e)&&(this.owed=null),this.owed&&this.owed.graceMs<=0)throw new Ys;let n=performance.now();return this.
isReceiptLate(e)&&!this.owed&&this.underWay.length===0&&(this.dueAt=n),n>=this.due&&(n-(this.underWay[0]?.began??n)>Nl&&(this.isAnswered=!1),this.check(t)),Math.min(this.due-performance.now(),this.owed?.
graceMs??1/0,this.receipt?.graceMs??1/0)}get due(){return this.looksLive&&this.underWay.length===0?Math.min(this.dueAt,this.earlyAt):this.dueAt}isReceiptLate(e){let t=i=>(e.get(i.stream)?.head??i).position<
i.position,{receipt:n,newestReceipt:s}=this,o=n!==null&&t(n.head);return o&&n.graceMs>0?!1:([this.receipt,this.newestReceipt]=[s&&t(s)?{head:s,graceMs:$k}:null,null],o)}isMet({heads:e,tenure:t},n){let s=({
stream:o,position:i})=>{let a=n.get(o);return a?a.head.position>=i&&a.tip.tenure>=t:i<(this.removals.get(o)??0n)};return e.every(s)&&e.filter(({stream:o})=>n.has(o)).length>=n.size}async check(e){let{
reader:t,requester:n}=this.parts,s={began:performance.now(),own:new AbortController},o=AbortSignal.any([e,s.own.signal]);this.underWay.splice(1,1,s)[0]?.own.abort();let i=this.nextDue();this.dueAt=Math.
max(i,performance.now()+E.statusPeriodMs),this.earlyAt=this.nextEarly();let a=this.lapse?.isChecked?"Check":"FirstCheck",c=[...t.heads.values(),...n.ledger.receipts.all()],l=[...t.heads.values()],u=await n.
ask(fd(l),(d,h,p)=>E0(d,h,l,p),{signal:o,purpose:a}).then(({value:d,hangUp:h})=>{h(),this.lapse&&(this.lapse.isChecked||=this.lapse.at<=s.began);let p=d.answer.statement.value,m=d.answer.heads.filter(
({stream:g})=>!n.ledger.disputed.has(g));return{shown:{...p,heads:m},before:c}},d=>({error:d}));(!o.aborted||"error"in u&&u.error instanceof Fe)&&this.outcomes.push(u);for(let{own:d}of this.underWay.splice(
0,this.underWay.indexOf(s)+1))d.abort();this.underWay.length===0&&(this.dueAt=Math.min(this.dueAt,i)),this.wake()}nextEarly(){return performance.now()+Math.max(Nl,this.parts.user.spotCheckAfterMs/4)*(1+
Math.random())}nextDue(){return performance.now()+this.parts.user.spotCheckAfterMs*(1+Math.random())}};function Wk({heads:r},e){let t=new Map(r.map(n=>[n.stream,n]));return e.some(n=>{let s=t.get(n.stream);
return s!==void 0&&s.position<=n.position&&s.id!==n.id})}function cy({floor:r,first:e,joined:t,end:n},s,o,i){return s&&!s.isLeft?{kind:le(s.commits)>0n&&s.commits<r?"Returned":"Continued",cursor:Qu(ed(s,r),n)}:s?{kind:"Entered",cursor:s.messages>n?xr(t):ed(
s,r)}:o?{kind:"Entered",cursor:xr(Ve(i,e))}:{kind:"First",cursor:xr(i)}}var Gk=new TextDecoder("utf-8",{ignoreBOM:!0});function Pl({header:r,stream:e,position:t,entry:n}){return n?.content.kind!=="Message"||n.content.content_type!=="text/plain"?null:{id:r.author,stream:e,
position:t,author:n.author,text:Gk.decode(n.content.body)}}async function*ly(r,e,t){for await(let n of r){for(let s of n.kind==="Commits"?n.commits.flatMap(o=>Pl(o)??[]):[])e.handling=s,e.confirm(),yield s;
e.handling=null,e.confirm(),await t.persist()}}var Yd={least:16,most:200,together:256},Vk=4096,Ul=class{parts;closed=new AbortController;round=new AbortController;offers;spotChecks;wake=()=>{};isUpstreamDown=!1;isSilent=!1;isReachable=!0;cursors;mode;screen;isNewestFirst;followed=new Map;opened=null;screens=new Map;breaks=null;lost;announcedTenure=null;constructor(e,t){
this.parts=e;let{reader:n}=e;if(n.tailing)throw new Error("this group already has an open session");t.signal?.throwIfAborted(),this.cursors=e.cursors.openSession(),this.lost=new _l(this.cursors,e.cursors,
(o,i)=>!this.followed.has(o)||!e.keeper.isBounded(yr(i.start))||e.requester.losses.mayHold(o,i)),this.mode=t.mode??"Full",this.screen=(this.mode==="Full"?At:sg)(t.screen??50),this.isNewestFirst=(t.newestFirst??
!1)&&this.mode!=="Heads",this.spotChecks=new Hl(e,()=>this.wake()),e.spotChecks=this.spotChecks,this.offers=new Bl(n,this.closed.signal,()=>this.wake()),n.tailing=!0;let s=()=>this.close();t.signal?.addEventListener(
"abort",s),this.closed.signal.addEventListener("abort",()=>{this.round.abort(),t.signal?.removeEventListener("abort",s),n.tailing=!1,this.opened?.hangUp()})}close(){this.closed.abort()}async open(e,t={}){
let{reader:n,directory:s}=this.parts;this.opened?.hangUp();let o=[s.group,...e.map(({stream:u})=>u)],i=0,a=u=>{i+=u},c=u=>n.open({joins:e,tail:this.mode,expected:o,windowOf:u},{...t,signal:this.round.
signal,heard:a}),l=u=>ps(u)&&i>Vk?{...u,count:0}:u,f=await c(u=>l(this.windowOf(u))).catch(u=>{if(!(u instanceof te)||i<E.bodyBytes)throw u;return c(d=>({...this.windowOf(d),count:0}))});this.opened=f,
this.parts.reached(),this.announcedTenure??=f.value.chain.current.number,this.round.signal.aborted&&f.hangUp(),this.screens.clear();for(let u of pi(this.screen)?f.value.answer.streams:[]){let{stream:d}=u.
state.head;this.cursors.get(d)||this.screens.set(d,await this.wholeScreen(u))}return f}async wholeScreen(e){let[{stream:t},n]=[e.state.head,e.member.floor];for(let{page:s}=e;;){let o=iy(this.screen,s),
i=s[0]?.position??ho(e);if(o===0||i<=n)return s;let a={kind:"MessagesBefore",start:n,end:i,count:o},c=await this.parts.reader.read(t,a,this.round.signal,!0).catch(l=>{if(!(l instanceof W)||fy(l))throw l});
if(c?.page.at(-1)?.index!==le(i)-1n)return s;s=ay(this.screen,[...c.page,...s])}}session(e){let{streams:t}=e.value.answer,{isResumed:n}=this.cursors;if(!n){let o=t.map(i=>[i.state.head.stream,this.start(
i).cursor]);for(let[i,a]of o)this.cursors.move(i,a);this.cursors.confirm()}let s=this.handOver(this.events(e,n));return{snapshot:e.value.answer,texts:()=>ly(s,this.cursors,this.parts.keeper),spotCheck:()=>this.
spotChecks.hasten(),reconnect:()=>{this.parts.user.links.transport.forgetConnections?.(),this.round.abort()},close:()=>this.close(),[Symbol.asyncIterator]:()=>s}}windowOf(e){let t=this.cursors.get(e);
if(!t)return this.screen;let n=Math.floor(Yd.together/this.cursors.count),s=Math.min(Math.max(n,Yd.least),Yd.most),o={start:le(this.nextOf(t)),count:this.mode==="Heads"?0:s};return this.mode==="Messag\
es"?{kind:"MessagesFrom",...o,end:so}:{kind:"From",...o}}nextOf({commits:e,messages:t}){return this.mode==="Full"?e:t}wouldSkip(e,t){let n=this.cursors.get(e);return this.breaks!==this.parts.directory.
breaks?!0:this.mode==="Heads"||n===void 0?!1:this.parts.requester.losses.numbering(e).renumbered(this.nextOf(n))<t}async*tellLost(e,t,n){let s=n!==this.breaks,o=s?this.parts.requester.fates.lost():[],
i=new Set(o.map(({addressed:c})=>c.stream));s&&(this.announcedTenure=Math.min(this.announcedTenure??0,t.current.number));let a=n>0||t.current.loss>0||this.lost.hasMetLoss;a&&s&&await this.parts.keeper.
persist(),await this.parts.keeper.noteReading(t.current.loss),[this.breaks,this.cursors.loss]=[n,t.current.loss];for(let c of a?this.lost.settle(e,t,s):[])i.delete(c.stream),yield{kind:"Lost",...c};a&&
this.cursors.confirmLosses();for(let c of i)yield{kind:"Lost",stream:c,start:0n,end:0n}}async*handOver(e){for await(let t of e){if(this.closed.signal.aborted)return;let n=typeof t=="function"?t():t;"c\
ommits"in n&&this.cursors.noteDelivery(n.stream,n.commits),"notices"in n&&this.cursors.noteDelivery(n.stream,n.notices),yield n,this.cursors.confirm()}}async*events(e,t){let n=e;try{for(let s=0,o=!1;!this.
closed.signal.aborted;){try{n??=yield*this.reopen(o?"Plain":"Reopen"),s=0;let i=yield*this.catchUp(n.value,Zm(this.mode,t||n!==e));if(this.followed.size===0)return;i&&(yield*this.tail(n)),n.end()}catch(i){
if(!this.round.signal.aborted){if(fy(i))throw i;n?.end(i),yield{kind:"Reconnecting",cause:i},n||await Lt(ns(++s),this.round.signal).catch(()=>{})}}n?.hangUp(),[n,o]=[null,this.round.signal.aborted],this.
round.abort(),this.round=new AbortController}}finally{this.close()}}async*reopen(e){let t=()=>{},n=new Promise(o=>{t=o}),s=this.open([],{kind:e,troubled:t});return await Promise.race([s,n])||(yield*this.
setUpstreamDown(!0)),s}*setUpstreamDown(e){this.isUpstreamDown&&!e&&this.spotChecks.retry(),this.isUpstreamDown=e,yield*this.tellReachable()}*tellReachable(){let e=!this.isUpstreamDown&&!this.isSilent&&
this.spotChecks.isAnswered;this.isReachable!==e&&(this.isReachable=e,yield{kind:"Reachable",isReachable:e})}*announce(e=this.parts.directory.chain){!e||e.current.number<=(this.announcedTenure??-1)||(this.
announcedTenure=e.current.number,yield{kind:"Handoff",chain:e})}async*catchUp({answer:e,chain:t,breaks:n},s){let{cursors:o}=this;this.spotChecks.settle(),this.isSilent=!1,yield*this.setUpstreamDown(!1),
yield*this.announce(t),yield*this.tellLost(e,t,n),this.followed.clear();for(let{state:f}of e.streams)this.followed.set(f.head.stream,f);for(let[f]of o.saved().cursors)this.followed.has(f)||(yield()=>this.
remove(f));let i=e.streams.map(f=>({view:f,...this.start(f)})),a=new Set([...this.followed.keys()].filter(f=>o.progress(f)?.isLeft)),c=({view:f,cursor:u})=>{let[{stream:d},{floor:h}]=[f.state.head,f.member],
p=o.progress(d)??xr(0n);if(p.commits<h)for(let m of o.trailsOf(d,u.commits))m.noteRise(h,p);o.progress(d)===void 0?o.move(d,u):n===this.parts.directory.breaks&&o.move(d,this.start(f).cursor)};for(let f of i.
filter(({kind:u})=>u==="Returned"))yield()=>(c(f),{kind:"StreamRemoved",stream:f.view.state.head.stream});yield()=>(i.forEach(c),{kind:"Snapshot",snapshot:e}),yield*this.announce();let l=i.filter(({kind:f})=>this.
isNewestFirst&&f!=="First");yield*ry(l,this.screen.count,this.parts.reader,this.round.signal);for(let{view:f,cursor:u}of i){let[{state:d,numbering:h},p]=[f,this.screens.get(f.state.head.stream)],m=this.
nextOf(u);if(this.mode==="Heads"&&!(p?.[0]&&p[0].position<=m))continue;let g=s==="Full"?void 0:vw(p??[]),y=g&&(a.has(g.stream)||g.position>f.firstJoined);for await(let w of this.backlog(f,y?[]:p??f.page,
m)){let[v,k]=[w.slice(0,g?w.indexOf(g)+1:0),m];if(g&&v.length>0&&(yield()=>this.deliver("Full",v,d,k,g),[w,m]=[w.slice(v.length),h.renumbered(g.position+1n)],w.length===0))continue;let[M,T]=[m,w.at(-1)];
if(!T||this.wouldSkip(T.stream,M))return!1;yield()=>this.deliver(s,w,d,M,T),m=h.renumbered(T.position+1n)}if(m<ho(f))return!1}return i.some(({view:f})=>this.wouldSkip(f.state.head.stream,ho(f)))?!1:(yield{
kind:"CaughtUp"},!0)}start(e){let[{cursors:t},{member:n,numbering:s},{stream:o,position:i}]=[this,e,e.state.head],a=pi(this.screen)?this.screens.get(o)?.[0]?.position??ho(e):s.position(oo(this.screen,
e.storedMember.floor,i+1n).start),c={floor:n.floor,first:e.firstJoined,joined:n.joined,end:ho(e)};return cy(c,e0(t.progress(o),s),t.isResumed,a)}async*backlog(e,t,n){let[{head:s},{numbering:o}]=[e.state,
e],i=(d,h)=>this.parts.reader.pages(s.stream,d,h,this.round.signal,{isGap:!0,ofMessages:this.mode!=="Full"}),[a,c]=[t.filter(({position:d})=>d>=n),ho(e)],l=o.position((a.at(-1)?.index??s.position)+1n),
f=[i(n,a[0]?.position??c),[a],i(l,c)],u=n;for(let d of f)for await(let h of d){if(h[0]?.position!==u)return;u=o.position((h.at(-1)??h[0]).index+1n),yield h}}deliver(e,t,n,s,o){let[{stream:i,position:a},
c]=[o,this.parts.user.key.public],l=M=>vs(M,c)||M.entry&&Ec(M.entry)===c,f=t.filter(M=>this.mode==="Full"||!M.isSkippable||l(M)),u=this.cursors.get(i)??xr(s),d=Jm(u,e,s,a+1n,f);this.cursors.move(i,d),
this.lost.delivered.set(i,d.messages);let{record:h,chain:p,breaks:m,fates:g}=this.parts.requester;$c(h,c,this.breaks===m?p:null,f,g.isKept);let y=({header:M})=>M.class==="Message"||M.class==="Purge",w=new Set(
f.filter(M=>Qm(u,d,M.position,y(M)))),v=({isSkippable:M,entry:T})=>!M||T&&Ec(T),k=f.filter(M=>!w.has(M)&&!y(M)&&v(M));return{kind:"Commits",stream:i,commits:[...w],notices:k,end:a+1n,state:n}}remove(e){
this.followed.delete(e);let t=this.cursors.progress(e);return this.cursors.move(e,t&&ri(t)),{kind:"StreamRemoved",stream:e}}async*nextFrame(e,t){let{signal:n}=this.round,s;for(;;){this.spotChecks.setLooksLive(
this.isReachable&&this.parts.requester.isRelayed);let o=this.spotChecks.poll(this.followed,n);for(yield*this.tellReachable();this.offers.takeNews();)yield{kind:"Offers"};if(o===null)return{kind:"Renew"};
let i=performance.now();s??=e.next(t,()=>{this.isSilent=!0,this.wake()});let a=new Promise((l,f)=>{this.wake=()=>l(null),s?.then(u=>l({frame:u}),f)}),c=await Cr(a,o,n);if(this.spotChecks.waited(performance.
now()-i),!!c)return this.isSilent=!1,c.frame}}async*tail(e){let{directory:t,requester:n,reader:s,user:o}=this.parts,i=e.value.chain,a=c=>c&&e.value.answer.disputed.includes(c.stream);for(let c=!1;this.
followed.size>0;){let l=yield*this.nextFrame(e,c?E.idleStatusPeriodMs:E.statusPeriodMs),f=t.chain??i;if(!l&&f.current.number>i.current.number)return;if(!l)throw new Error("the server ended the tail");
if(c=l.kind==="Status",l.kind==="Renew")return;if(l.kind==="Problem")throw new Ne(l.value);if(l.kind==="Chain"&&t.learn(l.value),this.breaks!==t.breaks)return;if(l.kind==="Status"&&(yield*this.setUpstreamDown(
!["Waiting","Idle"].includes(l.value.kind))),l.kind==="Offers"&&this.offers.announce(),yield*this.announce(),l.kind==="Chain"||l.kind==="Status"||l.kind==="Offers")continue;if(!e.isViaHome&&l.kind==="\
Tail"&&l.statement.value.tenure<f.current.number)return;if(l.kind==="Tail"&&a(l.statement.value.heads[0]))continue;let{statement:u,commits:d,state:h}=await ty(f,this.mode,this.followed,l);if(this.breaks!==
t.breaks)return;let{stream:p}=h.head;n.ledger.record(f,u,d),n.ledger.hindsight.check(f,d);let m=(this.followed.get(p)??h).head,[g,y]=[Ae(f.current,m.position+1n),Ae(f.current,h.head.position)];this.followed.
set(p,h),s.hold({...h.head,tenure:u.value.tenure,statement:u},m,d),d.length>0&&await this.parts.keeper.noteReading(f.current.loss);let w=d.find(({entry:v})=>v&&Ec(v)===o.key.public);if(this.wouldSkip(
p,g))return;if(w){let v=d.slice(0,d.indexOf(w)+1);yield()=>this.deliver(this.mode,v,h,g,w),this.spotChecks.noteRemoval(pl(w)),yield()=>this.remove(p)}else g<=y&&(yield()=>this.deliver(this.mode,d,h,g,
{stream:p,position:y}))}}};function ho({state:r,numbering:e}){return e.position(r.head.position+1n)}function fy(r){return r instanceof W?r.refusal!=="NoAccess":[ur,Pt,gt,Fe].some(e=>r instanceof e)}var Dl=class{state;store=null;written=null;last=Promise.resolve();next=null;hasCursors=!1;unsaved=[];others=[];counted=null;reading=null;constructor(e){this.state=e}async noteReading(e){!this.store||this.
counted===e||(this.reading=e,await this.persistRecord().catch(()=>{}))}isBounded(e){return this.others.every(([t])=>t<e)}persist(){return this.hasCursors=!0,this.persistRecord()}persistRecord(){return this.
next??=this.last.then(async()=>{this.next=null;let e=()=>{},{counted:t,reading:n,hasCursors:s}=this;[this.counted,this.reading,this.hasCursors]=[null,null,!1],await this.store?.update(o=>{let i=o===null?
[]:o===this.written?this.unsaved:this.state.merge(o),a=vi(i,t,n);return s&&this.state.releaseCursors(),{text:this.written,done:e}=this.state.write(a),[this.unsaved,this.others]=[a,vi(i,t,null)],this.written}),
this.counted=n,e()}),this.last=this.next.catch(()=>{}),this.next}};async function uy(r,e){let t=[];for(let n of new Set(e.map(s=>s.stream))){let s=e.filter(o=>o.stream===n);t.push(...await zk(r,n,s).catch(()=>[]))}return t}async function zk({reader:r},e,t){let n=new Map(
t.map(i=>[It(i.entry),i])),s=Math.min(...t.map(({entry:i})=>i.deadline));for(let i=so;;){let{page:a}=await r.read(e,{kind:"Before",end:i,count:E.slots},$());for(let{header:c}of a)n.delete(c.author);if(!a[0]||
a[0].header.time<s-E.deadlineS)break;i=a[0].position}let{member:o}=await r.read(e,At(0),$());return o.floor===0n||o.joined_at<s-ro?[...n.values()]:[]}var Xk=16,Ci={ms:1e3,leastBytes:65536,mostBytes:983040},Fl=class{carrier;timeLimitMs;calls=[];unanswered=new Map;requests=new Set;windowBytes=Ci.leastBytes;constructor(e,t){this.carrier=e,this.timeLimitMs=
t}hold(e){let t={enter:null};return this.calls.push(t),e(t).finally(()=>{t.enter=()=>{},this.flush()})}submit(e,t,n){let s={enter:null};return this.calls.splice(n?this.calls.indexOf(n):this.calls.length,
0,s),new Promise((o,i)=>{let a=c=>{s.enter=c,queueMicrotask(()=>this.calls[0]?.enter&&this.flush())};e.then(c=>a(l=>o(Promise.all(c.map(f=>this.add(f,s,t,l))))),c=>a(()=>i(c)))})}add(e,t,n,s){return new Promise(
(o,i)=>{let a=se(St,e),c=et(Zi(a)),l=this.unanswered.get(c)??{name:c,entry:e,signing:n,hasLeft:!1,bytes:a.length,callers:[],since:s,metFull:!1};this.unanswered.set(c,l),l.callers.push({call:t,resolve:o,
reject:i}),l.since=s})}flush(){let e=performance.now(),t=this.calls.findIndex(({enter:f})=>!f);for(let{enter:f}of this.calls.splice(0,t<0?1/0:t))f?.(e);if(this.requests.size>=Xk)return;let n=[...this.
requests].reduce((f,{bytes:u})=>f-u,this.windowBytes),s=[],o=0,i=null,a=!1;for(let f of this.unanswered.values()){let u=s.length===0&&this.requests.size===0;if(s[0]?.metFull)break;let d=f.hasLeft&&f.signing.
isRenewable&&f.entry.entry.deadline<this.carrier.now();if(i!==null&&i!==Pr(f.entry.entry)||a&&!d||([i,a]=[Pr(f.entry.entry),d],s.length===E.entries||o+f.bytes>n&&!u))break;s.push(f),o+=f.bytes}let c=new Set(
[...this.requests].flatMap(f=>f.writes)),l=Math.min(...s.filter(f=>!c.has(f)).map(f=>f.since));l<1/0&&this.run({writes:s,bytes:o,cancel:new AbortController},l)}async run(e,t){let{signal:n}=e.cancel;this.
requests.add(e);let s=t;for(let o of new Set(e.writes.flatMap(({entry:i,hasLeft:a})=>a?[]:[i.stream])))try{await this.carrier.makeRoom(o,n,s)&&(s=this.restartLimits())}catch(i){if(n.aborted)return;let a=e.
writes.filter(({entry:c,hasLeft:l})=>!l&&c.stream===o);return this.fail(i instanceof te&&this.overdue(s)||a,i),this.end(e)}await this.send(e,s),n.aborted||this.end(e)}async send({writes:e,bytes:t,cancel:n},s){
let[o,i]=[e.filter(({callers:c})=>c.length>0),performance.now()];if(o.length===0)return;for(let c of o)c.hasLeft||([c.entry,c.hasLeft]=[c.signing.leaving(c.entry),!0]);let a=o.map(({entry:c})=>c);try{
let c=await this.carrier.send(a,n.signal,s+this.timeLimitMs-i+1),l=a.filter((d,h)=>c[h]==="DeadlinePassed"&&o[h]?.signing.isRenewable),f=l.length>0?await this.carrier.lapsed(l):[];for(let[d,h]of o.slice(
0,c.length).entries())h.entry===a[d]&&this.answer(h,c[d],f);let u=t*Ci.ms/Math.max(this.restartLimits()-i,1);this.windowBytes=Math.min(Math.max(u,Ci.leastBytes),Ci.mostBytes)}catch(c){if(n.signal.aborted)
return;if(!(c instanceof Pt||c instanceof wt))this.fail(this.overdue(s)??o,c);else if(o.length===1)this.fail(o,c);else for(let l of o)l.metFull=!0}}answer(e,t,n){let s=t==="StaleChain"&&e.signing.renewed(
e.entry);if(s)[e.entry,e.hasLeft]=[s,!1];else if(n.includes(e.entry))[e.hasLeft,e.signing.isRenewable]=[!1,!1];else for(let{resolve:o}of this.take(e))o(t)}restartLimits(){let e=performance.now();for(let t of this.
unanswered.values())t.since=e;return e}end(e){this.requests.delete(e);for(let t of this.requests)t.writes.some(({callers:n})=>n.length>0)||(t.cancel.abort(),this.requests.delete(t));this.flush()}overdue(e){
let t=performance.now()-this.timeLimitMs;return e>t?null:[...this.unanswered.values()].filter(n=>n.since<=t)}fail(e,t){let n=new Set(e.flatMap(({callers:o})=>o.map(({call:i})=>i))),s=[...this.unanswered.
values()].filter(({callers:o})=>o.every(({call:i})=>n.has(i)));for(let o of[...e,...s])for(let{reject:i}of this.take(o))i(t);this.windowBytes=Ci.leastBytes}take(e){return e.callers.length>0&&this.unanswered.
delete(e.name),e.callers.splice(0)}};var Jd=5,jl=class{parts;repeats;outbox;writes;timing;lastTurn=Promise.resolve();constructor(e,t,n){this.parts=e,this.repeats=t,this.outbox=n;let{timeLimitMs:s}=e.user;this.timing=new uo(s),this.writes=
new Fl({makeRoom:(o,i,a)=>e.reader.makeRoomForReceipt(o,i,a),send:(o,i,a)=>this.send(o,i,a),lapsed:o=>uy(e,o),now:()=>e.requester.time.guess()},s)}write(e,t){ql(t);let n=Ie(gr,se(gr,t));if(n.kind==="P\
urge")return this.writes.hold(o=>this.writePurge(e,n,o));if(!Jt(n))return this.writeSigned(this.signOwn(e,n));let s=this.writes.hold(o=>this.lastTurn.then(()=>this.writeInTurn(e,n,o)));return this.lastTurn=
s.catch(()=>{}),s}purge(e,t){ql(t);let n=Ie(gr,se(gr,t));return this.writes.hold(s=>ag(this.parts,e,n.ranges).then(()=>this.writePurge(e,n,s)))}writeOnceKnown(e,t){return this.writeSigned(t.then(n=>this.
signOwn(e,n)))}writeTied(e,t,n,s){let o=async i=>{let{annex:a,salt:c}=(await this.signOwn(e,i)).entry;return this.parts.requester.signEntry(e,i,a.turn,g0(c,t,n))};return this.writeSigned(s.then(o))}async writeInTurn(e,t,n){
t.kind==="Leave"&&await this.outbox.flush(e);for(let s=0;;s++)try{return await this.writeSigned(this.sign(e,t),n)}catch(o){if(!(o instanceof W&&o.refusal==="WrongTurn"&&s<Jd))throw o}}async writePurge(e,t,n){
let{requester:s,reader:o}=this.parts;try{return await this.writeSigned(this.signOwn(e,t),n)}catch(i){if(!(i instanceof W&&i.refusal==="NoSuchTarget"&&s.chain?.current.loss))throw i;await o.read(e,At(0),
$());let a={...t,ranges:await zc(this.parts,e,t.ranges)};if(fs(a,t)||(Wc(s.record,e,t),a.ranges.length===0))throw i;return this.writeSigned(this.signOwn(e,a),n)}}async writeSigned(e,t){let{requester:n}=this.
parts,s=[],o=({stream:c,entry:l},f)=>n.signEntry(c,l.content,f,l.salt),i={isRenewable:!0,leaving(c){return s[0]=n.isStale(c)?o(c,c.entry.annex.turn):c,s[0]},renewed(c){let[l,f]=[Pr(c.entry),n.chain?.epoch??
null];return l===null||l===f?null:o(c,f)}},[a="Misplaced"]=await this.verdicts(this.writes.submit(e.then(c=>[c]),i,t),s);if(typeof a=="string")throw Lr(s[0],a);return a}signOwn(e,t){let n=this.parts.requester.
record.all().some(s=>s.kind==="Removal"&&s.addressed&&!s.isMoot);return this.sign(e,t,n&&_c(t))}async sign(e,t,n=!1){ql(t),se(S,e);let{requester:s,reader:o}=this.parts;if(Dt(t)){let{state:c}=await o.read(
e,At(0),$());return s.signEntry(e,t,null,no(kc(c.tip.tree.size),t,s.deadline()))}let i=c=>Jt(t)?s.learnTime(c):o.probe(c);if(s.time.isKnown||await this.timing.untilDone(()=>s.time.isKnown?null:i,$()),
!Jt(t))return s.signEntry(e,t,n?s.chain?.epoch??null:null);let a=await s.turnFor(e,t);return s.signEntry(e,t,typeof a=="number"?a:ii)}async submit(e){if(e.length<1||e.length>E.entries)throw new RangeError(
`submit 1 to ${E.entries} entries`);for(let t of e)ql(t.entry.content),se(St,t);return this.verdicts(this.writes.submit(Promise.resolve(e),{isRenewable:!1,leaving:t=>t,renewed:()=>null}),e)}async verdicts(e,t){
let n=await e.catch(s=>{let o=[te,Ut,ur,Pt,gt,wt].some(i=>s instanceof i);throw t.length>0&&o&&s instanceof Error?new Tt(t,s):s});for(let s of n)typeof s!="string"&&this.parts.spotChecks?.noteReceipt(
{...s,position:le(s.position)});return n}async send(e,t,n){let{requester:s,keeper:o}=this.parts,i=e.filter(({entry:f})=>f.author===s.userKey);i.some(({entry:f})=>Cc(f.content))&&(await this.repeats.reviveRemovals(),
await this.repeats.restoreRemovals());let a=i.filter(f=>G0(s.record,f,mi(this.parts,f.stream)));s.record.trim();let c=a.length>0&&o.store!==null;c&&await o.persistRecord().catch(()=>{});let l=await s.
submit(e,{signal:t,limitMs:n},!0);return c&&await o.persistRecord().catch(()=>{}),l}async endLateLeaves({group:e,invites:t}){let{requester:n,reader:s}=this.parts;for(let o of n.record.all()){let{stream:i,
addressed:a,unanswered:c}=o;if(!(i===e||t.some(([h])=>h===i))||c===null||a?.entry.content.kind!=="Leave")continue;let{streams:f,statement:u}=await s.probe($()),d=u.value.time<=a.entry.deadline&&f.find(
({state:h})=>h.head.stream===i);if(d&&i===e)await this.write(e,{kind:"SetHome",value:d.member.profile.home}).catch(h=>{if(!(h instanceof fr))throw h});else if(d){let[h]=await this.submit([a]);if(typeof h==
"string"&&!Bc(h))throw Lr(a,h)}n.record.change(o,br(o))}}};function ql(r){if(!Vs(r))throw new RangeError("the content is beyond the protocol's limits")}var er=class r extends Ol{id;parts;outbox;writer;repeats;rival=null;markers=[];onActed=new Set;constructor(e,t,n,s={tenure:0}){super(),this.id=t,se(S,t);for(let m of n)se(Ge,m);let o=new Qs(e,t,m=>ud(
this.parts,m).length>0);o.expect(0,n),o.want(s);let i=new Cl(e,o,(m,g)=>a.askTime(m,g)),a=new vl(e,o,i),c=new io,l=m=>{let g=a.record.all(),y=!o.hasChangedBranch&&this.rival;return{text:y?Rd({...y,record:a.
record.saved(),markers:this.markers,unsaved:vi(m,null,this.chain?.current.loss??0)}):this.saveHandled(m,c.saved("released")),done:()=>a.record.noteStored(g)}},f=m=>{let g=il(m);return this.mergeSaved(
g),g.unsaved},u=new Dl({merge:f,write:l,releaseCursors:()=>c.release()}),d=m=>{for(let g of this.onActed)g(m)};a.receipted=d;let h=()=>{this.outbox.hasten(),d()};this.parts={user:e,directory:o,requester:a,
reader:new Rl(a,c),cursors:c,keeper:u,reached:h,hastenOutbox:()=>this.outbox.hasten()};let p=new Yc(this.parts);this.repeats=new Tl(this.parts,p),this.outbox=new el(this.parts,p,this.repeats),this.writer=
new jl(this.parts,this.repeats,this.outbox),o.crossed=(m,g)=>{this.parts.reader.crossLoss(m,g),this.outbox.hasten()}}static restore(e,t){let n=il(t),s=new r(e,n.group,n.hints),{directory:o,reader:i,cursors:a}=s.
parts;n.chain.records.length>0&&o.learn(n.chain);for(let[c,l]of n.silences)o.silences.set(c,l);return i.restore(n),s.parts.requester.losses.merge(null,n.losses),a.merge(n),s.parts.requester.record.merge(
n.record),s.markers=n.markers,s}save(){return this.parts.cursors.confirm(),this.saveHandled()}keepIn(e){this.parts.keeper.store=e,this.outbox.wake()}handOn(e){this.outbox.handOn(e.outbox),e.parts.requester.
record.merge(this.parts.requester.record.saved()),e.parts.keeper.store=this.parts.keeper.store}withdrawTexts(e){eg(this.parts.requester.record,e)}persist(){return this.parts.cursors.confirm(),this.parts.
keeper.persist()}aside(){let{user:e,keeper:t,requester:n}=this.parts;return{copy:()=>r.restore(e,this.saveHandled()),persist:()=>t.persist(),fates:n.fates}}saveHandled(e=[],t=this.parts.cursors.saved()){
let{directory:n,reader:s}=this.parts;return Rd({group:this.id,chain:n.known,hints:n.savedHints,silences:[...n.silences],...s.saved(),...t,losses:this.parts.requester.losses.saved(),record:this.parts.requester.
record.saved(),markers:this.markers,unsaved:e})}merge(e){this.mergeSaved(il(e))}mergeSaved(e){if(e.group!==this.id)throw new RangeError("that is another group's saved state");this.parts.requester.record.
merge(e.record),this.outbox.start(),this.markers=zr(this.markers,e.markers),this.rival=null;try{e.chain.records.length>0&&this.parts.directory.learn(e.chain)}catch(o){if(o instanceof Qr&&(this.rival=e),
o instanceof Qr||o instanceof Tr)return;throw o}let[{chain:t},{losses:n}]=[this,this.parts.requester],s=t?.tenures.findLast(({record:o})=>t.hashes.indexOf(o)<e.chain.records.length);this.parts.cursors.
merge(e,n.merge(t,e.losses)),t&&s&&!t.continues(s.record)?n.setAside(t,[...e.heads,...e.receipts]):this.parts.reader.merge(e)}get chain(){return this.parts.directory.chain}get card(){return this.parts.
directory.card}get evidence(){let{proof:e,rollback:t}=this.parts.requester.ledger;return this.parts.directory.evidence??e?.evidence??t}async locate(e){return(e&&await this.reachTenureOf(e,n=>n.locate()))??
this.parts.directory.locate()}async join(e,t={}){await this.reachTenureOf(e,o=>o.parts.reader.probe(t.signal??$()),!0),await this.writer.endLateLeaves(e);let{user:n}=this.parts,s=e.invites.map(([o,i])=>{
let a=new Mt(i),c=a.sign(b.admission({group:this.id,stream:o,user:n.key.public})),l=o===this.id?{name:n.name,home:n.home?.server??null}:{name:"",home:null};return this.parts.requester.signEntry(o,{kind:"\
Join",invite:a.public,proof:c,profile:l},0)});return this.follow(t,s)}resume(e={}){return this.follow(e,[])}markDeliveredRead(){let{cursors:e}=this.parts.cursors.saved(),t=e.map(([n,{messages:s}])=>({
stream:Zn(n),next:s,time:0}));this.markers=zr(this.markers,t)}clearCursors(){this.parts.cursors.clear()}snapshot(){return this.parts.reader.probe($())}async read(e,t){let n=await this.parts.reader.read(
e,t,$());return await this.shown(n.page),n}async*pages(e,t=0n,n=2n**53n){for await(let s of this.parts.reader.pages(e,t,n,$()))yield this.shown(s)}async*messages(e,t=0n,n=2n**53n){for await(let s of this.
parts.reader.pages(e,t,n,$(),{ofMessages:!0})){let o=s.filter(({isSkippable:i})=>!i);o.length>0&&(yield this.shown(o))}}async shown(e){return e.length>0&&await this.parts.keeper.noteReading(this.chain?.
current.loss??0),e}async members(e,t){for(let n of t)se(B,n);return this.parts.reader.members(e,t,$())}async*list(e,t){for await(let{rows:n,numbering:s}of this.parts.reader.list(e,t,$()))for(let[o,i]of n)
yield[o,o0[t](i,s)]}async own(e,t){let{value:n,hangUp:s}=await this.parts.requester.ask({kind:"Own",stream:e,from:t},O0,{signal:$()});return s(),n.answer.own}offers(){return this.parts.reader.offers($())}lost(){
return this.parts.requester.fates.lost()}repeat(e){return this.repeats.repeat(e)}dismiss(e){this.repeats.dismiss(e)}announceKeys(e=!0){return wg(this.parts,this,e)}async laterKey(e){return(await this.
parts.requester.presentKey({signal:$(),limitMs:e})).later}sendText(e,t){return this.write(e,{kind:"Message",content_type:"text/plain",body:kr(t)})}async write(e,t){return this.writer.write(e,t)}sign(e,t){
return this.writer.sign(e,t)}submit(e){return this.writer.submit(e)}async reachTenureOf(e,t,n=!1){if(e.group!==this.id)throw new RangeError("the invite is for another group");let{user:s,directory:o}=this.
parts,i;if(!o.follows(e)){let a=new r(s,this.id,[...e.hints,...o.hints]);o.chain&&a.parts.directory.take(o.chain,o.card),a.parts.directory.want(e),i=await t(a),fi(this.parts,a.parts.directory.known,n)}
return o.expect(0,e.hints),i}async follow(e,t){let n=new Ul(this.parts,e),s=async o=>{let i=await n.open(o);return X0(this.parts.requester.record,i.value.chain,o,i.value.answer,this.parts.requester.fates.
isKept),i};try{let o=t,i=await s(o);for(let l=0;l<Jd;l++){let{refusals:f,statement:u}=i.value.answer,d=o.map((h,p)=>{let m=fo(f[p]??null)?h.entry.annex.turn:ma(u.value.verdicts[p]);return m===null?h:this.
parts.requester.signEntry(h.stream,h.entry.content,m)});if(d.every((h,p)=>h===o[p]))break;o=d,i=await s(o)}let{streams:a,refusals:c}=i.value.answer;if(a.length===0&&(o[0]||!n.lost.hasUntold(i.value.chain)))
throw o[0]&&c[0]?Lr(o[0],c[0]):new W("NoAccess");return await gg(this.parts,i.value.answer),n.session(i)}catch(o){throw n.close(),o}}};async function dy(r,e){let t=new er(r,e.group,e.hints,e),n=()=>{let l=new Qs(r,e.group);return l.expect(0,e.hints),l.want(e),l},s=async l=>{let[f,u,{server:d,addresses:h}]=[n(),performance.now(),l],p=await f.
askOnce(l);f.chain&&!t.chain?.rival(f.known)&&t.learn(f.known);let m=f.usable?.current??ts(p);return{server:d,addresses:h,isHome:l===r.home,elapsedMs:performance.now()-u,tenure:m}},o=n().searchLinks().
filter(({addresses:l})=>`${l}`!=`${r.home?.addresses}`),i=await Promise.all([...r.home?[r.home]:[],...o].map(s)),a=i.map(({tenure:l})=>l).filter(l=>l instanceof Error),c=a.length<i.length?await t.time().
catch(l=>l):ts(a);return{sources:i,chain:t.chain,authority:c}}var Yk=6e4,Jk=4,Zk=500,Kl=class{kind;limit;way;state="Due";at=0;heldAt=1/0;leaveAt=1/0;isHomeUnwell=!1;silentAt=1/0;isLost=!1;barred=new Set;hope=0;refusals=0;began;earned=0;grace=0;constructor(e,t,n,s,o){
this.kind=t,this.limit=n,this.way=s,this.began=e.now,this.turn(e,s,o)}get deadline(){return this.state==="Open"?1/0:this.began+this.limit+this.earned}get pauseMax(){return Math.min(En,Math.floor(this.
limit/2))}turn(e,t,n=e.now){[this.way,this.state,this.at,this.hope,this.silentAt,this.isLost]=[t,"Due",n,n,1/0,!1];let s=i=>Math.floor(Math.min(Math.max(this.deadline-e.now,0),Yk)*i/100);this.grace=t===
"Home"?Math.min(s(20),lc):0;let o=this.kind==="Gap"?0:this.grace;this.limit<1/0?this.heldAt=e.after([s(60),s(70)])-o:this.heldAt=t==="Home"?e.after(cc):1/0,[this.leaveAt,this.isHomeUnwell]=[1/0,!1]}giveGrace(e){
let t=Math.max(this.deadline-e.now-Ir(0),0);this.heldAt=1/0,this.leaveAt===1/0&&(this.leaveAt=e.now+(this.isHomeUnwell?0:Math.min(t,this.grace)))}hear(e,t){let n=this.limit<1/0?Math.min(Math.floor(t/Jk),
this.limit-this.earned):0;this.leaveAt+=n,this.earned+n>=Zk&&this.kind!=="Gap"&&this.heldAt>e&&this.heldAt<1/0&&([this.heldAt,this.grace]=[this.heldAt+this.grace,0]),(this.way==="Direct"||this.heldAt>
e)&&(this.heldAt+=n),[this.earned,this.silentAt]=[this.earned+n,1/0],this.isLost&&=this.way==="Home"}fallSilent(e){this.silentAt===1/0&&(this.silentAt=e.after([0,this.way==="Home"?Qo.request:0]))}isDoubted(e){
return e.hasCome(this.silentAt)||e.hasCome(this.heldAt)}isStuck(e){return this.way==="Direct"&&(this.isLost||this.isDoubted(e))}};var Qk=[6e5,66e4],_i={brief:1e3,free:3,most:1e4};function $l(r,e,t){return{until:r.after(e),cause:t}}function Zd(r,e){return e==="Home"?r?.cause==="Delay"?null:r:typeof r?.cause=="object"?{...r,cause:"\
Fault"}:r}var Wl=class{requests=new Map;isLocated=!1;detour=null;failures=0;streak={count:0,began:0};errand=null;search={source:0,rounds:0,due:0,hasHope:!1};probes={failed:0,silentDue:0,heldDue:0};vouched={
count:0,due:0};wantsCheck=!1;checkedAt=0;homeMayHelp=!1;isStuck=!1;isConnected=!1;hasOutrunHome=!1;get all(){return[...this.requests.values()]}answered(e,t,n){[t.way,t.state,t.at,t.isLost]=[n,"Open",e.
now,!1],[t.heldAt,t.silentAt,t.leaveAt,this.failures]=[1/0,1/0,1/0,0],n==="Home"&&([this.probes,this.vouched.count]=[{failed:0,silentDue:0,heldDue:0},0]),this.hasOutrunHome&&=n!=="Home",this.all.some(
({isLost:s})=>s)||this.restartSearch(e)}fail(e,t,n,s){let{way:o,state:i,at:a,pauseMax:c}=n,l=e.now;typeof s=="object"?l=e.afterBackoff(++n.refusals,c)+Math.min(s.Busy,En):s==="Declined"||s==="Lied"?n.
barred.add(o):s==="Disowned"?n.barred.add("Home").add("Direct"):l=e.afterBackoff(++this.failures,c),[n.state,n.at,n.silentAt]=["Due",l,1/0],typeof s=="object"||s==="Unavailable"?n.hope=l:o==="Direct"&&
(n.isLost=!0),o==="Home"&&s==="Unavailable"&&(n.heldAt<1/0&&(n.heldAt=Math.min(n.heldAt,e.after(cc))),n.isHomeUnwell=!0,n.isLost||=this.probes.failed>0,this.hasOutrunHome&&(this.probes.heldDue=Math.min(
this.probes.heldDue,this.probes.silentDue)));let f=s==="Behind"||s==="CutOff"||s==="Declined"?rs:null;if(s==="Lied"&&(f=Qk),i==="Open"){this.requests.delete(t);let{count:u,began:d}=this.streak,h=u>0&&
e.now<a+_i.brief;this.streak=h?{count:u+1,began:d}:{count:1,began:e.now},h&&u>=_i.free&&e.now>d+_i.most&&(f??=rs)}o==="Home"&&f&&(this.detour=$l(e,f,s==="CutOff"?e:"Fault"))}relocate(e,t){for(let n of this.
all)n.state!=="Open"&&(n.barred.delete("Direct"),n.way==="Direct"?n.turn(e,"Direct"):n.isLost&&n.silentAt===1/0&&([n.state,n.at]=["Due",e.now]),n.isLost=!1);this.hasOutrunHome||=this.isLocated&&this.probes.
failed>0,this.errand==="Search"&&(this.probes={failed:0,silentDue:0,heldDue:0}),[this.isLocated,this.failures]=[t,0],this.restartSearch(e)}restartSearch(e){this.errand==="Search"&&this.cancel(e),this.
search={source:0,rounds:0,due:0,hasHope:!1}}probeAnswered(e){[this.probes.failed,this.probes.heldDue]=[0,e.now+lc];for(let t of this.all)t.way==="Home"&&e.hasCome(t.heldAt)&&t.giveGrace(e)}probeFailed(e){
let t=this.probes.failed+1;this.probes={failed:t,silentDue:e.afterBackoff(t),heldDue:e.after(zu)};for(let n of this.all)n.isDoubted(e)&&(n.isLost=!0)}searched(e,t,n){let{search:s}=this;if(s.hasHope||=
t==="Waiting"||t==="Silent",s.source=n?0:s.source+1,!n)return;let o=500<<Math.min(s.rounds++,5);s.due=this.isLocated?e.after([o,2*o]):e.afterBackoff(s.rounds);for(let i of this.all)i.isLost&&=i.way===
"Direct",i.kind==="Direct"&&!this.isLocated&&(i.kind="Plain")}doubts(e){let t=this.all.filter(({way:s})=>s==="Home"),n=s=>t.filter(o=>e.hasCome(o[s])).length>0;return{isSilent:n("silentAt"),isHeld:n("\
heldAt")}}send(e,t,n){let s=this.all.reduce((a,{leaveAt:c})=>Math.min(a,c),1/0);e.hasCome(s)&&(this.detour??=$l(e,rs,"Delay"));let o=this.detour??n,i=t&&!o?"Home":"Direct";this.isStuck=!1;for(let[a,c]of this.
requests){if(e.hasCome(c.deadline)?this.end(e,a,"Fail"):c.state==="Open"&&c.way!==i&&this.end(e,a,"Reopen"),c.state==="Open"||!this.requests.has(a))continue;c.kind==="Direct"&&this.isLocated&&c.isStuck(
e)&&(c.kind="Plain");let l=c.kind==="Direct"||c.barred.has("Home")?"Direct":i;if(l!==c.way&&c.turn(e,l),c.state==="Due"){let f=c.kind==="Reopen"?Qo.tail:Qo.request,u=typeof o?.cause=="object"?o.cause.
now+Yu(f,o.cause.random):0,d=l==="Direct"&&(!this.isLocated||c.barred.has(l)),h=e.hasCome(u);c.hope=Math.max(c.hope,u),c.isLost||=d&&h,!d&&h&&e.hasCome(c.at)&&(c.state="Sent",this.isConnected||=l==="D\
irect",e.decide({type:"Send",request:a,way:l}))}c.isStuck(e)&&(this.isStuck=!0)}}runErrands(e){let{isSilent:t,isHeld:n}=this.doubts(e),{probes:s,search:o}=this,i=!this.errand&&(t&&e.hasCome(s.silentDue)||
n&&e.hasCome(s.heldDue));i&&!this.isLocated&&this.probeFailed(e);let a=this.isStuck||this.all.some(({isLost:c})=>c);this.errand&&!(this.errand==="Search"?a:t||n)&&this.cancel(e),a||(o.source=0),!this.
errand&&a&&e.hasCome(o.due)?(o.source===0&&([o.hasHope,this.wantsCheck]=[!1,!0]),this.errand="Search",e.decide({type:"Search",source:o.source,limit:Ir(o.rounds)})):i&&this.isLocated&&(n&&(s.heldDue=e.
after(zu)),[this.errand,this.isConnected]=["Probe",!0],e.decide({type:"Probe",limit:Ir(s.failed)}))}giveUp(e,t,n){if(!(this.errand||this.search.hasHope))for(let[s,{way:o,isLost:i,state:a,barred:c,hope:l}]of this.
requests)o!=="Direct"||!i||a==="Sent"||n&&!c.has("Home")||(c.has("Direct")||e.hasCome(l+t))&&this.end(e,s,"Fail")}hangUp(e){!this.isConnected||this.errand==="Probe"||this.all.some(({way:t})=>t==="Dire\
ct")||(this.isConnected=!1,e.decide({type:"Close",way:"Direct"}))}end(e,t,n){this.requests.delete(t),e.decide({type:n,request:t})}cancel(e){this.errand=null,e.decide({type:"Cancel"})}};var e2=1e3,Gl=class{hasHome;outageLimit;routes=new Map;away=null;checking=null;checkDue={wanted:0,regular:0};constructor(e,t){this.hasHome=e,this.outageLimit=t}handle(e,t,n,s){let o=new ac(e,t,n),i=![
...this.routes.values()].some(c=>this.isAway(c));(s.type==="Begin"||s.type==="Moved")&&!this.routes.has(n)&&(this.routes=new Map([...this.routes.set(n,new Wl)].sort(([c],[l])=>c-l)));let a=this.routes.
get(n);return a&&this.take(o,a,s),i&&this.putOffCheck(o),o.wake=1/0,this.settle(o),o}deadlineOf(e,t){return this.routes.get(e)?.requests.get(t)?.deadline??0}isAtHome(e){return this.hasHome&&!this.away&&
!this.routes.get(e)?.detour}isAway(e){return(this.away??e.detour)!==null}begin(e,t,{request:n,kind:s,limit:o}){let i=f=>f&&s!=="Reopen"&&e.now>=f.until;i(this.away)&&[...this.routes.values()].every(f=>f.
requests.size===0)&&(this.away=null),i(t.detour)&&t.requests.size===0&&(t.detour=null);let a=t.streak.count-_i.free,c=s==="Reopen"&&a>0?e.afterBackoff(a):e.now,l=this.hasHome&&!this.isAway(t)&&s!=="Di\
rect"?"Home":"Direct";t.requests.set(n,new Kl(e,s,o??1/0,l,c)),t.wantsCheck||=s!=="Reopen"}called(e,t,{request:n,way:s,news:o}){let i=t.requests.get(n);if(o==="Answered")i&&t.answered(e,i,s),[t.detour,
this.away]=[Zd(t.detour,s),Zd(this.away,s)];else{if(i?.way!==s||i.state==="Due")return;o==="Silent"?i.fallSilent(e):"Heard"in o?i.hear(e.now,o.Heard):(t.fail(e,n,i,o.Failed),s==="Home"&&o.Failed==="Un\
reachable"&&this.leave(e,e))}}take(e,t,n){n.type==="Begin"?this.begin(e,t,n):n.type==="Call"?this.called(e,t,n):n.type==="End"?t.requests.delete(n.request):n.type==="Moved"?t.relocate(e,n.is_located):
n.type==="Hinted"?t.restartSearch(e):n.type==="Mended"?t.detour=null:n.type==="Checked"&&this.checking===e.group?this.checked(e,t,n.outcome):n.type==="Challenged"&&t.isLocated&&e.now>=t.vouched.due?(t.
vouched.due=e.now+(1e3<<Math.min(t.vouched.count++,6)),e.decide({type:"Vouch"})):n.type==="Probed"&&t.errand==="Probe"?(t.errand=null,n.outcome!=="Answered"?t.probeFailed(e):t.doubts(e).isSilent?this.
leave(e,"Delay"):t.probeAnswered(e)):n.type==="Searched"&&t.errand==="Search"?(t.errand=null,t.searched(e,n.outcome,n.is_last)):n.type==="Forget"&&(t.requests.clear(),t.runErrands(e),this.hasHome&&t.hangUp(
e),this.routes.delete(e.group),this.checking===e.group&&(this.checking=null))}checked(e,t,n){this.checking=null,this.putOffCheck(e),t.homeMayHelp=n==="Waiting"||n==="Silent";let s=o=>o&&!t.isStuck&&e.
now<o.until?o:null;n==="Answered"?([this.away,t.detour]=[s(this.away),s(t.detour)],this.checkDue.regular=Math.min(this.checkDue.regular,(this.away??t.detour)?.until??1/0)):n==="Waiting"?this.away=t.isStuck?
null:this.away:this.away&&e.decide({type:"Close",way:"Home"})}putOffCheck(e){this.checkDue={wanted:e.now+e2,regular:e.after(rs)}}leave(e,t){this.away=$l(e,rs,t),e.decide({type:"Close",way:"Home"})}settle(e){
for(let[t,n]of this.routes){e.group=t,n.send(e,this.hasHome,this.away),n.runErrands(e);let s=this.isAway(n);n.wantsCheck&&=s,n.giveUp(e,this.outageLimit,n.wantsCheck||this.checking===t||s&&n.homeMayHelp),
this.hasHome&&!s&&n.hangUp(e)}this.checking===null&&this.check(e)}check(e){let[t]=[...this.routes].filter(([,o])=>this.isAway(o)&&(o.wantsCheck||o.requests.size>0)).sort(([,o],[,i])=>Number(i.wantsCheck)-
Number(o.wantsCheck)||o.checkedAt-i.checkedAt);if(!t)return;let[n,s]=t;e.hasCome(s.wantsCheck?this.checkDue.wanted:this.checkDue.regular)&&([s.wantsCheck,s.checkedAt,this.checking,e.group]=[!1,e.now,n,
n],e.decide({type:"Check",limit:Ir(s.search.rounds)}))}};var Vl=class{home;router;groups=new Map;held=new Map;dropped=new FinalizationRegistry(e=>{this.groups.delete(e),this.tell(e,{type:"Forget"})});lastId=0;events=[];timer;constructor(e,t){this.home=e,this.
router=new Gl(e!==null,t)}add(e){return this.groups.set(++this.lastId,new WeakRef(e)),this.dropped.register(e,this.lastId),this.lastId}hold(e){return this.held.set(++this.lastId,e),this.lastId}release(e){
this.held.delete(e)}timeLeftMs(e,t){return this.router.deadlineOf(e,t)-Math.floor(performance.now())}isAtHome(e){return this.router.isAtHome(e)}tellAll(e){for(let t of this.groups.keys())this.tell(t,e)}tell(e,t){
if(!(this.events.push([e,t])>1))for(let n=this.events[0];n;this.events.shift(),n=this.events[0]){let s=Math.floor(performance.now()),{decisions:o,wake:i}=this.router.handle(s,Math.floor(Math.random()*
65536),...n);clearTimeout(this.timer),i<1/0&&(this.timer=setTimeout(()=>this.tell(0,{type:"Tick"}),Math.min(i-s,Ju))),o.sort(([,a],[,c])=>+(a.type==="Close")-+(c.type==="Close"));for(let[a,c]of o)c.type===
"Close"&&c.way==="Home"?this.home?.disconnect():this.groups.get(a)?.deref()?.act(c)}}};function hy({key:r},e,t){se(Oo,t);let n=cd(Et(16),t);return r.first.signed(b.charter,{version:Gu,owner:r.public,server:e,salt:n})}async function py({links:r,timeLimitMs:e},t,n){let s=r.to(t.server,[t]),
{value:o}=await ft(s,{kind:"Found",value:n},"Chain",e),[i]=o.records;return x(i?.kind==="Genesis","Shape"),x(b.charter(i.charter.value)===b.charter(n.value),"OtherRequest"),{id:b.record(i),part:o}}function my(r,e,t,n){return{start:r.position(vt(r.index(e),t+1n)),end:r.position(n)}}function gy(r){return vt(cs(r.messages)-BigInt(r.class==="Message"),0n)}function wy(r,e,{start:t,end:n},s){return Math.
max(Number(r)-e.filter(o=>t<=o&&o<n&&s.has(o)).length,0)}var t2=6e4,zl=class{group;board;problem=null;streams=new Map;copy;round=new AbortController;counting=Promise.resolve();wake=()=>{};acted=e=>{this.wake(),e&&this.recount([e])};constructor(e,t){this.group=
e,this.board=t,this.copy=e.aside().copy()}async run(){let{board:e,copy:t,group:n}=this;n.onActed.add(this.acted);for(let s=1;!e.signal.aborted;s++){this.round=new AbortController,t.clearCursors();let o=new Promise(
l=>{this.wake=l}),i=AbortSignal.any([e.signal,this.round.signal]),a=await this.follow(i).catch(l=>this.round.abort(l));this.problem=this.round.signal.reason??null,this.round.signal.aborted||this.drop(
[...this.streams.keys()]);let c=AbortSignal.any([e.signal]);await(a===!1?Cr(o,t2,c).catch(()=>{}):fc(s,c))}n.onActed.delete(this.acted)}async follow(e){let t=await this.copy.resume({mode:"Heads",screen:0,
signal:e}).catch(n=>{if(!(n instanceof W&&n.refusal==="NoAccess"))throw n});for await(let n of t??[]){if(n.kind==="Reconnecting"&&(this.problem=n.cause),n.kind==="StreamRemoved"&&this.drop([n.stream]),
n.kind==="Snapshot"){let o=new Map(n.snapshot.streams.map(i=>[i.state.head.stream,i]));this.drop([...this.streams.keys()].filter(i=>!o.has(i)));for(let[i,a]of o)this.streams.set(i,{view:a,state:a.state,
base:this.streams.get(i)?.base});this.problem=null,await this.recount()}let s=n.kind==="Commits"&&this.streams.get(n.stream);s&&(s.state=n.state,await this.recount([n.stream]))}return t!==void 0}recount(e=[
...this.streams.keys()]){let{round:t}=this,n=async()=>{for(let s of e)await this.count(s)};return this.counting=this.counting.then(n).catch(s=>t.abort(s)),this.counting}async count(e){let[{group:t,board:n},
s]=[this,this.streams.get(e)];if(!s||n.signal.aborted)return;let o=k=>k.stream===Zn(e),[i,a]=[t.markers.find(o)?.next??0n,n.held().find(o)];a&&a.next>i&&(t.markers=zr(t.markers,[a]));let[{numbering:c,
storedMember:l},{tip:f,settings:u}]=[s.view,s.state],{start:d,end:h}=my(c,vt(i,a?.next??0n),l.joined,f.tree.size),p=cs(f.messages),g=(d>=h?p:s.base?.[0]===d?s.base[1]:null)??await this.messagesBefore(
e,d)??p;s.base=d<=h?[d,g]:void 0;let y=t.aside().fates.messagesIn(e,d,h),w=y.filter(({position:k})=>c.has(k)),v=wy(p-g,y.map(k=>k.position),{start:d,end:h},c);if(v===0&&w.length>0){let k=w.map(({position:M,
time:T})=>({stream:Zn(e),next:M+1n,time:T}));t.markers=zr(t.markers,k),n.marked()}this.streams.has(e)&&n.tell({group:t.id,stream:e,name:u.name,count:v})}async messagesBefore(e,t){let n=(await this.copy.
read(e,{kind:"From",start:t,count:1})).page[0]?.header;return n&&gy(n)}drop(e){for(let t of e){let n=this.streams.get(t)?.state.settings.name;this.streams.delete(t),n!==void 0&&this.board.tell({group:this.
group.id,stream:t,name:n,count:null})}}};var r2=15e3,n2=4,Xl=class{user;groups;closed=new AbortController;counters;counts=new Map;untold=new Map;wake=()=>{};held={version:0n,tag:0n,markers:[]};marks={made:1,synced:0};syncing=Promise.resolve();constructor(e,t){
this.user=e,this.groups=t;let n=()=>this.marks.made++,s={signal:this.closed.signal,held:()=>this.held.markers,marked:n,tell:this.tell.bind(this)};this.counters=new Map(t.map(o=>[o.id,new zl(o,s)])),this.
keepInSync();for(let o of this.counters.values())o.run()}async*[Symbol.asyncIterator](){try{for(;!this.closed.signal.aborted;){let[e]=this.untold.values();e&&this.untold.delete(e.stream)?yield e:await new Promise(
t=>{this.wake=t})}}finally{this.close()}}markRead(e,t){let n=this.counters.get(e);if(!n)throw new RangeError("that group is not in this inbox");let s={stream:Zn(t.stream),next:t.position+1n,time:t.header.
time};n.group.markers=zr(n.group.markers,[s]),this.marks.made++,n.recount([t.stream])}sync(){let e=this.syncing.then(async()=>{let{made:t,synced:n}=this.marks;for(let s of t>n?this.groups:[])await s.aside().
persist();for(let s=1;!await this.exchange();s++)if(s===n2)return;this.marks.synced=t});return this.syncing=e.catch(()=>{}),e}problem(e){return this.counters.get(e)?.problem??null}close(){this.closed.
abort();for(let e of this.counters.values())e.wake();this.wake()}async keepInSync(){for(let{signal:e}=this.closed;!e.aborted;await Lt(r2,e).catch(()=>{}))(this.marks.made>this.marks.synced||[...this.counts.
values()].some(({count:n})=>n))&&await this.sync().catch(()=>{})}async exchange(){let{key:e,home:t,timeLimitMs:n}=this.user,[s,o]=[e.vault([]),this.groups.flatMap(({markers:d})=>d)];if(!t||!s)return!0;
let[{version:i,tag:a},c]=[this.held,Iu(this.held.markers,o)],l=c?{version:i+1n,bytes:e.sealMarkers(c)}:{version:a,bytes:new Uint8Array},f=e.signed(b.deposit,{home:t.server,vault:{...s,notes:[],markers:l}}),
{value:u}=await ft(t,{kind:"Deposit",value:f},"Markers",n);if(u.version===0n&&a!==0n||u.bytes.length>0){let d=u.bytes.length<8?0n:Ie(_,u.bytes.slice(-8));this.held={version:u.version,tag:d,markers:e.openMarkers(
u.bytes)},await Promise.all([...this.counters.values()].map(h=>h.recount()))}return!Iu(this.held.markers,o)}tell(e){let t=this.counts.get(e.stream);t?.count===e.count&&t.name===e.name||(e.count===null?
this.counts.delete(e.stream):this.counts.set(e.stream,e),this.untold.set(e.stream,e),this.wake())}};var s2=64,o2=1024,i2="00".repeat(32);async function yy(r,e,t){let n={highest:t,homes:new Map,silent:new Map},s=r.home?.server??null,o=async a=>{let c=await a.laterKey(r.timeLimitMs);if(n.homes.set(a.id,
null),c!==null&&(c<=r.key.keys.number||c>t+o2))return;n.highest=Math.max(n.highest,c??0);let l=c?r.key.replacement(c-1):r.key,{streams:f}=await er.restore({...r,key:l},a.save()).snapshot();n.homes.set(
a.id,f[0]?f[0].member.profile.home:s)},i=(a,c)=>{c instanceof wt?n.homes.set(a,null):c instanceof te&&zt(c.errors).some(a2)?n.homes.set(a,i2):c instanceof gt&&n.homes.has(a)?n.homes.set(a,s):c instanceof
gt&&c.block.what==="DeletedGroup"||n.silent.set(a,c)};return await Bi(e,a=>o(a).catch(c=>i(a.id,c))),n}function a2(r){return r instanceof W&&r.refusal==="WrongHome"}async function Bi(r,e){let[t,n]=[new Array(
r.length),r.entries()],s=async()=>{for(let[o,i]of n)t[o]=await e(i)};return await Promise.all(Array.from({length:s2},s)),t}var Qd={server:"ff".repeat(32),addresses:[]},po=({server:r})=>r===Qd.server;async function Hi(r,e,t){let n=async({link:i,hint:a})=>{if(a&&Ni(a))throw new Ke("PartialList");let c=await xy(r,e,i);return t?
(await eh(r,i),xy(r,e,i)):c},s=i=>n(i).then(a=>({...i,held:a,error:null}),a=>({...i,held:null,error:a})),o=({link:i})=>`${i.server}@${i.addresses}`;for(let i=[];;){let a=i.flatMap(({held:d})=>d?.notes??
[]),c=[...r.formerHomes,...a.flatMap(d=>d.kind==="Home"?[d.value]:[])],l=c.filter(d=>!po(d)&&(Ni(d)||Vt(d))).map(d=>({hint:d,link:r.links.to(d.server,[d])}));r.home&&l.unshift({link:r.home,hint:r.homeHint});
let f=d=>!i.some(h=>h.held?h.link.server===d.link.server:o(h)===o(d)),u=[...new Map(l.filter(f).map(d=>[o(d),d])).values()];if(u.length===0||i.length===E.vaultHomes)return{...c2(i),notes:a,hasMore:u.length>
0,hasUnreadRoster:c.some(po)};i.push(...await Promise.all(u.slice(0,E.vaultHomes-i.length).map(s)))}}function c2(r){let e=new Map,t=({held:s,hint:o})=>s?2:+!(o&&Ni(o));for(let s of r){let o=e.get(s.link.
server);(!o||t(s)>t(o))&&e.set(s.link.server,s)}let[n=null]=r.flatMap(({held:s})=>s?.keyring??[]).sort((s,o)=>o.keys.number-s.keys.number);return{homes:[...e.values()],latest:n}}function Ni({addresses:r}){
return r.length===0}async function eh(r,e){await Pi(r,e,r.formerHomes.filter(Ni).map(Pn),[]).catch(t=>{if(!(Ze(t,"Full")||t instanceof gt))throw t})}async function xy({timeLimitMs:r},e,t){let n=e.recovery(),
s=n.signed(b.recall,{home:t.server,recovery:n.public});try{let o=(await ft(t,{kind:"Recall",value:s},"Vault",r)).value,i=Ht.restore(e,o);return{vault:o,keyring:i,notes:i.open(o)}}catch(o){throw Ze(o,"\
NotRegistered")?new Ke("NoAccount"):o}}async function Yl(r,e,t){r.home&&await Pi(r,r.home,[...r.formerHomes.map(Pn),...e],t)}async function by(r,e){let t=r.formerHomes.findLast(n=>!Ni(n));!t||e.length===
0||await Pi(r,r.links.to(t.server,[t]),e.map(mo),[]).catch(n=>{if(!Ze(n,"NotRegistered"))throw n})}function Pi(r,e,t,n){let s=r.mayLackGroups?"Unlisted":r.isFirstHome?null:"Unknown";return ky(r,e,{notes:t,
named:n,gap:s},o=>({kind:"Deposit",value:r.key.signed(b.deposit,{home:e.server,vault:o})}))}function vy(r,e,t,n,s){return ky(r,t,s,o=>({kind:"Relist",value:e.recovery().signed(b.relisting,{home:t.server,
over:b.vaultList(n),vault:o})}))}async function ky(r,e,t,n){let[{key:s},o]=[r,r.key.vault(t.notes)];if(!o)return;let[i,a]=[o.notes.length<=E.vaultNotes,s.credential&&r.home],c={...o,notes:o.notes.slice(
0,E.vaultNotes),groups:t.named.slice(0,E.vaultNotes),gap:i?t.gap&&{kind:t.gap}:{kind:"Unlisted"},residence:a&&s.sign(b.residence({user:s.public,home:a.server}))};if(await ft(e,n(c),"Done",r.timeLimitMs).
catch(l=>{throw Ze(l,"NotAllowed")?new Ke("Outdated"):l}),!i)throw new Ke("PartialList")}async function Sy({key:r,home:e,timeLimitMs:t},n){if(!e)throw new RangeError("the client has no home");for(let s of r.
phrase?[r.phrase.recovery(),r.first]:[r.first]){let o=i=>s.signed(b.unregistration,{user:r.public,home:e.server,handle:n,place:i});try{return await Jc(e,i=>({kind:"Unregister",value:o(i)}),t)}catch(i){
if(!Ze(i,"NotAllowed"))throw i}}throw new Ke(r.phrase?"Outdated":"NeedsPhrase")}function Ey(r){return se(Ge,r).length<=E.noteBytes/2}function Pn(r){return r.addresses.length<=1||Ey(r)?{kind:"Home",value:r}:
Pn({...r,addresses:r.addresses.slice(0,-1)})}function mo({id:r,card:e}){let t=(e?[e.value.hint]:[]).filter(Ey);return{kind:"Group",id:r,hints:t}}function go(r,e,t){let n=new Map;for(let s of t)s.kind===
"Group"&&n.set(s.id,[...s.hints,...n.get(s.id)??[]]);for(let{id:s}of e)n.delete(s);return[...e.map(s=>er.restore(r,s.save())),...[...n].map(([s,o])=>new er(r,s,o))]}async function Ay(r,e,t){let{key:n}=r;if(!n.phrase)throw new Ke("NeedsPhrase");let s=await Hi(r,n.phrase,!1),[o,i]=[go(r,e,s.notes),Math.max(s.latest?.keys.number??0,n.keys.number)],{highest:a,homes:c,
silent:l}=await yy(r,o,i),f=I=>s.homes.find(({link:L})=>L.server===I),u=[...new Set(c.values())].flatMap(I=>I&&!f(I)?[{server:I,addresses:[]}]:[]),d=[...r.formerHomes,...u].filter(I=>!po(I)&&(!t||f(I.
server)?.held)),h=!t&&s.hasUnreadRoster&&[...c.values()].includes(null),p=!t&&l.size>0&&(!!r.home||s.hasUnreadRoster);(h||p)&&d.push(Qd);let m=n.replacement(a),g=o.filter(({id:I})=>c.has(I)),y=await l2(
{...r,key:m,formerHomes:d},s,g),w=[...s.homes.map(({error:I})=>I),...l.values()];if(y)throw y[0]??w[0]??new Ke("NobodyToTell");let v=h||f2(r,s,t),k=[...c].filter(([I,L])=>L===r.home?.server||!(v||l.has(
I))),M=v||p?k.map(([I])=>I):null,T=Oy(r,s,t)??(h?new Ke("PartialList"):null);return{keyring:m,formerHomes:d,groups:o,notes:s.notes,isAllListed:t,doubt:T,silent:l,namedIn:M}}async function l2(r,e,t){let n=[],
s=c=>c.then(()=>!0,l=>{n.push(l)}),o=e.homes.filter(c=>c.held),i=await Promise.all(o.map(({link:c})=>s(eh(r,c)))),a=async c=>{if(await c.laterKey(r.timeLimitMs)!==null)throw new W("WrongKey")};return(!i[0]||
o[0]?.link.server!==r.home?.server)&&i.push(...await Bi(go(r,t,[]),c=>s(a(c)))),i.includes(!0)?null:n}function f2({home:r,formerHomes:e},t,n){let s=[r?.server,...e.map(({server:i})=>i)];return t.homes.
filter(({link:i,held:a})=>a||!n&&i.addresses.length>0).some(({link:i})=>!s.includes(i.server))}function Oy({home:r,mayLackGroups:e},{homes:t,hasMore:n},s){let o=t.find(({link:a,held:c})=>!c&&(!s||a.server===
r?.server)),i=n||t.some(({held:a})=>a?.vault.gap)||!r&&e;return o?.error??(i&&!s?new Ke("PartialList"):null)}async function My(r,e,t){let[n,s,{phrase:o}]=[e.map(({id:f})=>f),new Map,r.key],i=f=>f.announceKeys(
t!==null&&(t.namedIn?.includes(f.id)??!0)).catch(u=>s.set(f.id,u)),a=async()=>{if(!t||!o)return Yl(r,e.map(mo),n).then(()=>null);let f=await Hi(r,o,!0),u=go(r,[],f.notes).filter(({id:p})=>!n.includes(
p)),d=u2(r,o,f,e,t.isAllListed).catch(p=>p),[h]=await Promise.all([d,Bi(u,i)]);return Oy(r,f,t.isAllListed)??h??t.doubt},[c]=await Promise.all([a().catch(f=>f),Bi(e,i)]),l=[...t?.silent??[]].find(([f])=>!s.
has(f));return{home:c??l?.[1]??null,groups:s}}async function u2(r,e,t,n,s){let i=t.homes.filter(({link:c,hint:l,held:f})=>f||!s||c.addresses.length===0&&l?.addresses.length).flatMap(({hint:c})=>c?[Pn(
c)]:[]);i.push(...r.formerHomes.filter(po).map(Pn));let a=async({link:c,held:l})=>{if(!l)return;let f=c.server===r.home?.server,u=f?[...t.notes,...n.map(mo)]:[],d=[...l.notes,...u].filter(p=>p.kind!==
"Home"||!(s||po(p.value))),h={...d2([...d,...i],c.server),gap:!s&&l.vault.gap?"Unlisted":null};await vy(r,e,c,l.vault,h).catch(p=>{if(f||!(p instanceof gt))throw p})};await Promise.all(t.homes.map(a))}
function d2(r,e){let[t,n]=[new Map,new Map];for(let o of r)o.kind==="Home"&&o.value.server!==e&&t.set(o.value.server,o),o.kind==="Group"&&(o.hints.length>0||!n.has(o.id))&&n.set(o.id,o);return{notes:[
...r.filter(({kind:o})=>o==="Handle").slice(0,1),...t.values(),...n.values()],named:[...n.keys()]}}var wo=class r{options;user;unfounded=new Map;replacing=null;constructor(e){this.options=e;let{key:t,transport:n,home:s,formerHomes:o=[],mayLackGroups:i=!1,isFirstHome:a=!1,name:c="",timeLimitMs:l=2e4,
spotCheckAfterMs:f=6e4,vouches:u=!0,protectsOwnership:d=!0,asksBeforeRepeating:h=!0}=e;if(!nt(c,E.labelBytes))throw new RangeError(`a name has at most ${E.labelBytes} bytes`);if(!(f>0))throw new RangeError(
"spotCheckAfterMs must be more than 0");let p=s?new ei(n,s.server,n.addresses(s)):null,[m,g]=[new pc(n,p!==null),new Vl(p,l)],y=s?.addresses&&{server:s.server,addresses:s.addresses},w=y&&Vt(y)?y:null;
this.user={key:t instanceof Ht?t:Ht.import(t.exportSeed()),name:c,home:p,homeHint:w,formerHomes:o.filter(({server:v})=>v!==s?.server),mayLackGroups:i,isFirstHome:a,links:m,cards:new Map,dispatcher:g,timeLimitMs:l,
spotCheckAfterMs:f,vouches:u,protectsOwnership:d,asksBeforeRepeating:h}}async register(e,t){let{key:n,home:s,dispatcher:o,timeLimitMs:i}=this.user;if(!s)throw new RangeError("the client has no home");
let a={user:n.public,home:s.server,handle:e,certificate:n.credential};await Jc(s,l=>{let f=n.signed(b.registration,{...a,place:l});return t?{kind:"RegisterWithToken",registration:f,token:t}:{kind:"Reg\
ister",value:f}},i),o.tellAll({type:"Mended"})}unregister(e){return Sy(this.user,e)}get keyring(){return this.user.key}withKeys(e){return new r({...this.options,key:e})}static async recover(e,t){let n=new r(
{...t,key:e.recovery(),mayLackGroups:t.mayLackGroups||!t.home}),{homes:s,latest:o,notes:i}=await Hi(n.user,e,!1),[a]=s;if(t.home&&!a?.held)throw a?.error;let[c,l]=[o??Ht.restore(e,null),s.flatMap(({hint:f})=>f??
[])];return new r({...n.options,key:c,formerHomes:l}).withGroups([],i)}deposit(e,t){if(!this.user.home)return by(this.user,t);let n=this.keyring.credential?t.map(({id:s})=>s):[];return Yl(this.user,[{
kind:"Handle",value:e},...t.map(mo)],n)}async tellFormerHomes(){let[{formerHomes:e,homeHint:t,links:n},s]=[this.user,new Map],o=i=>t&&Pi(this.user,n.to(i.server,[i]),[Pn(t)],[]).catch(a=>Ze(a,"NotRegi\
stered")||s.set(i.server,a));return await Promise.all(e.map(o)),s}replacement(e){return this.nextClient(e,!1)}replacementOfAll(e){return this.nextClient(e,!0)}async nextClient(e,t){let{keyring:n,formerHomes:s,
groups:o,notes:i,...a}=await Ay(this.user,e,t),c=new r({...this.options,key:n,formerHomes:s}).withGroups(o,i);c.client.replacing=a;for(let[l,f]of c.groups.entries())e[l]?.handOn(f);return c}announceKeys(e){
return My(this.user,e,this.replacing)}withGroups(e,t){let n=t.find(s=>s.kind==="Handle")?.value??null;return{client:this,groups:go(this.user,e,t),handle:n}}async found(e,t,n="SinceJoin"){if(!nt(t,E.streamNameBytes))
throw new RangeError(`a name has at most ${E.streamNameBytes} bytes`);let s=`${e.server} ${n} ${t}`,o=this.unfounded.get(s)??this.charterFor(e.server,n);this.unfounded.delete(s);try{let i=await this.chartered(
e,o);return await i.create(t),i}catch(i){throw this.unfounded.set(s,o),i}}charterFor(e,t="SinceJoin"){return hy(this.user,e,t)}async chartered(e,t){let{addresses:n}=e,{id:s,part:o}=await py(this.user,
e,t),i=this.group(s,n?[{server:e.server,addresses:n}]:[]);return i.learn(o),i}async join(e,t){let n=Sn(e),s=this.invited(n);return{group:s,session:await s.join(n,t)}}async diagnose(e){return dy(this.user,
Sn(e))}invited(e){return new er(this.user,e.group,e.hints,e)}group(e,t=[]){return new er(this.user,e,t)}async open(e,t){let n=await e.read(),s=n===null?await t():this.restore(n);return s.keepIn(e),n===
null&&await s.persist(),s}inbox(e){return new Xl(this.user,e)}restore(e){return er.restore(this.user,e)}};var Ui=class{addresses({web:e}){return e&&h2(e)?[e.replace(/\/+$/,"")]:[]}async*call({address:e,body:t,signal:n}){let s={method:"POST",body:t,signal:n,redirect:"error",credentials:"same-origin",referrerPolicy:"\
no-referrer"},o=await fetch(e+Wm,s);if(o.status!==200||!o.body)throw new Error(`HTTP status ${o.status}`);let i=o.headers.get("content-type");if(i&&!i.startsWith("application/octet-stream"))throw new Error(
`an answer of the type ${i}`);let a=o.body.getReader();for(let c=await a.read();!c.done;c=await a.read())yield c.value}};function h2(r){if(!URL.canParse(r))return!1;let{protocol:e,hostname:t}=new URL(
r);return e==="https:"||e==="http:"&&/^(localhost|127(\.\d+){3}|\[::1\])$/.test(t)}function N(r,e,...t){let n=document.createElement(r);return e&&(n.className=e),n.append(...t),n}function ze(r,e,...t){let n=N("button",r,...t);return n.type="button",n.addEventListener("click",e),n}function Ry(){
let r=e=>{e.detail<=1||(e.preventDefault(),e.stopPropagation())};addEventListener("click",r,{capture:!0})}function re(r){let e=document.getElementById(r);if(!e)throw new Error(`the page has no #${r}`);
return e}function de(r){return N("bdi","",pr(r))}function pr(r){return r.replace(/\p{Bidi_Control}/gu,"")}function Jl(r){return/[^\s\p{Cc}\p{M}\p{Default_Ignorable_Code_Point}\u2800]/u.exec(r)?.[0]}function yo(r){
return r.required=!0,r.addEventListener("input",()=>r.setCustomValidity(Jl(r.value)?"":"Type a name that can be seen.")),r}function th(r){return Jl(r)?.toUpperCase()??""}function Zl(r,e){let t=N("span",
"avatar",th(e));return t.style.setProperty("--hue",String(Number.parseInt(r.slice(0,4),16)%360)),t.dataset.key=r,t.ariaHidden="true",t}function Ql(r,e){let t=r.querySelector(".unread")??r.appendChild(
N("span","unread"));t.textContent=e>999?"999+":`${e}`,e===0&&t.remove()}function Es(...r){let e=Object.assign(ze("close",()=>t.remove()),{ariaLabel:"Close"}),t=N("p","banner",N("span","",...r),e);return t}
function an(r){let e=N("code","",r.slice(0,8));return e.title=r,e}function at(r,e){return`${r.toLocaleString("en")} ${e}${Number(r)===1?"":"s"}`}function ef(){let{port1:r,port2:e}=new MessageChannel;return new Promise(
t=>{r.onmessage=t,e.postMessage(null)}).finally(()=>r.close())}var Ty={invite:"Group id",chain:"Authority chain",snapshot:"Snapshot",history:"History",tail:"Live tail"},tf=class{lines=new Map;serverNames=new Map;constructor(){for(let e of Object.keys(Ty))this.lines.
set(e,Object.assign(N("li",""),{id:`check-${e}`})),this.set(e,"waiting");re("checks").replaceChildren(...this.lines.values())}set(e,t,...n){let s=this.lines.get(e);s?.setAttribute("class",t),e==="tail"&&
(re("details").className=`pill mark ${t}`),s?.replaceChildren(N("strong","",Ty[e],N("span","unseen",`: ${t}. `)),N("small","",...n))}failRunning(){for(let[e,t]of this.lines)t.className==="running"&&this.
set(e,"failed")}server(e){let t=this.serverNames.get(e),n=N("span","who",...t?[de(t)," "]:[],an(e));return n.dataset.server=e,n}showChain(e,{card:t}){if(t){let{server:s}=t.value.hint;this.serverNames.
set(s,t.value.name);for(let o of document.querySelectorAll(`[data-server="${s}"]`))o.replaceWith(this.server(s))}this.set("chain","passed",`${at(e.records.length,"signed record")} from that id`);let n=e.
tenures.map(({number:s,server:o})=>{let i=e.tenures[s+1]?.copied===null?"sealed":"ended by a loss",a=s===e.current.number;return N("li",a?"current":"",this.server(o),N("small","",`Tenure ${s}, ${a?"go\
verns now":i}`))});re("tenures").replaceChildren(...n)}showSnapshot({statement:e,streams:t}){this.set("snapshot","passed",`${at(t.length,"stream")}, signed by tenure ${e.value.tenure}`)}};var p2=2e3;function Di(r){return(r instanceof te?r.errors.map(({cause:t})=>t):[r]).find(t=>t instanceof Le)}async function jt(r,e=t=>{}){for(;;){let t=new Promise(n=>setTimeout(n,p2*(1+Math.random())));
try{return await r()}catch(n){if(!(n instanceof te||n instanceof Ut)||Di(n))throw n;e(n),await t}}}var sh=(r,e)=>e.some(t=>r instanceof t),Ly,Iy;function m2(){return Ly||(Ly=[IDBIndex,IDBObjectStore,IDBCursor,IDBDatabase,IDBTransaction])}function g2(){return Iy||(Iy=["advance","continue","continueP\
rimaryKey"].map(r=>IDBCursor.prototype[r]))}var oh=new WeakMap,rh=new WeakMap,rf=new WeakMap;function w2(r){let e=new Promise((t,n)=>{let s=()=>{r.removeEventListener("success",o),r.removeEventListener(
"error",i)},o=()=>{t(As(r.result)),s()},i=()=>{n(r.error),s()};r.addEventListener("success",o),r.addEventListener("error",i)});return rf.set(e,r),e}function y2(r){if(oh.has(r))return;let e=new Promise(
(t,n)=>{let s=()=>{r.removeEventListener("complete",o),r.removeEventListener("error",i),r.removeEventListener("abort",i)},o=()=>{t(),s()},i=()=>{n(r.error||new DOMException("AbortError","AbortError")),
s()};r.addEventListener("complete",o),r.addEventListener("error",i),r.addEventListener("abort",i)});oh.set(r,e)}var ih={get(r,e,t){if(r instanceof IDBTransaction){if(e==="done")return oh.get(r);if(e===
"store")return t.objectStoreNames[1]?void 0:t.objectStore(t.objectStoreNames[0])}return As(r[e])},set(r,e,t){return r[e]=t,!0},has(r,e){return r instanceof IDBTransaction&&(e==="done"||e==="store")?!0:
e in r}};function Ny(r){ih=r(ih)}function x2(r){return g2().includes(r)?function(...e){return r.apply(ah(this),e),As(this.request)}:function(...e){return As(r.apply(ah(this),e))}}function b2(r){return typeof r==
"function"?x2(r):(r instanceof IDBTransaction&&y2(r),sh(r,m2())?new Proxy(r,ih):r)}function As(r){if(r instanceof IDBRequest)return w2(r);if(rh.has(r))return rh.get(r);let e=b2(r);return Object.is(e,r)||
(rh.set(r,e),rf.set(e,r)),e}var ah=r=>rf.get(r);function Hy(r,e,{blocked:t,upgrade:n,blocking:s,terminated:o}={}){let i=indexedDB.open(r,e),a=As(i);return n&&i.addEventListener("upgradeneeded",c=>{n(As(
i.result),c.oldVersion,c.newVersion,As(i.transaction),c)}),t&&i.addEventListener("blocked",c=>t(c.oldVersion,c.newVersion,c)),a.then(c=>{o&&c.addEventListener("close",()=>o()),s&&c.addEventListener("v\
ersionchange",l=>s(l.oldVersion,l.newVersion,l))}).catch(()=>{}),a}var v2=["get","getKey","getAll","getAllKeys","count"],k2=["put","add","delete","clear"],nh={};function Cy(r,e){if(!(r instanceof IDBDatabase&&!(e in r)&&typeof e=="string"))return;if(nh[e])return nh[e];
let t=e.replace(/FromIndex$/,""),n=e!==t,s=k2.includes(t);if(!(t in(n?IDBIndex:IDBObjectStore).prototype)||!(s||v2.includes(t)))return;let o=async function(i,...a){let c=this.transaction(i,s?"readwrit\
e":"readonly"),l=c.store;return n&&(l=l.index(a.shift())),(await Promise.all([l[t](...a),s&&c.done]))[0]};return nh[e]=o}Ny(r=>({...r,get:(e,t,n)=>Cy(e,t)||r.get(e,t,n),has:(e,t)=>!!Cy(e,t)||r.has(e,t)}));
var S2=["advance","continue","continuePrimaryKey"],_y={},ch=new WeakMap,Py=new WeakMap,E2={get(r,e){if(!S2.includes(e))return r[e];let t=_y[e];return t||(t=_y[e]=function(...n){ch.set(this,Py.get(this)[e](
...n))}),t}};async function*A2(...r){let e=this;if(e instanceof IDBCursor||(e=await e.openCursor(...r)),!e)return;e=e;let t=new Proxy(e,E2);for(Py.set(t,e),rf.set(t,ah(e));e;)yield t,e=await(ch.get(t)||
e.continue()),ch.delete(t)}function By(r,e){return e===Symbol.asyncIterator&&sh(r,[IDBIndex,IDBObjectStore,IDBCursor])||e==="iterate"&&sh(r,[IDBIndex,IDBObjectStore])}Ny(r=>({...r,get(e,t,n){return By(
e,t)?A2:r.get(e,t,n)},has(e,t){return By(e,t)||r.has(e,t)}}));var Os=class{constructor(e,t){this.databaseName=e;this.name=t}databaseName;name;database;read(e){return this.use(async t=>await t.get(this.name,e)??null)}readAll(){return this.use(e=>e.getAll(this.name))}update(e,t){
return this.use(async n=>{let{store:s,done:o}=n.transaction(this.name,"readwrite",{durability:"strict"}),i=async()=>{let a=t(await s.get(e)??null);return await s.put(a,e),a};return(await Promise.all([
i(),o]))[0]})}async use(e){let t=this.database,n=await t?.catch(()=>null);try{if(n)return await e(n)}catch(s){if(!(s instanceof DOMException&&s.name==="InvalidStateError"))throw s}return(!this.database||
this.database===t)&&(this.database=Hy(this.databaseName,1,{upgrade:s=>s.createObjectStore(this.name)})),e(await this.database)}};var Un="guildhall.keys",O2=new Os(Un,"keys");function lh(){let[r,e]=[localStorage.getItem(Un),localStorage.getItem("guildhall.key")];return r?JSON.parse(r):e?{keyring:e}:null}var Uy;async function Dy(){
await fh(r=>r??lh()??uh(Ht.generate()))}function mr(){return lh()??Uy}async function fh(r){let e=await O2.update(Un,t=>JSON.stringify(r(t?JSON.parse(t):null)));Uy=JSON.parse(e),localStorage.setItem(Un,
e)}function Fi(r){return fh(()=>r)}function nf(r){return fh(e=>({...e??mr(),...r}))}function uh(r){return{keyring:r.export(),unsaved:r.phrase?.words()}}function dh(r){let e=lh();return e!==null&&Ht.import(
e.keyring).public===r}var sf="guildhall.group.",Fy="guildhall.open.",M2=2e3,R2=new Intl.Collator(void 0,{numeric:!0});function jy(){navigator.storage?.persist()}function xo(){return localStorage.getItem("guildhall.name")??
""}function qi(r){localStorage.setItem("guildhall.name",r)}function Fn(){return Object.keys(localStorage).filter(t=>t.startsWith(sf)).sort().map(t=>JSON.parse(localStorage.getItem(t)??"")).sort((t,n)=>R2.
compare(t.name,n.name))}var qy=new Os("guildhall","groups"),Ky=new Os("guildhall.memberships","memberships");async function $y(){for(let r of await Ky.readAll()){let{user:e,id:t,name:n}=JSON.parse(r);
!Dn(t)&&dh(e)&&localStorage.setItem(sf+t,JSON.stringify({id:t,name:n}))}}function T2(r){return{read:()=>qy.read(r),update:async e=>{await qy.update(r,e)}}}var Dr=class r{constructor(e,t,n,s){this.group=
e;this.user=t;this.store=n;[this.name,this.end]=[s?.name,s?.end??null],this.open=sessionStorage.getItem(Fy+e.id)??s?.open??e.id,this.lastTenure=e.chain?.current.record;let o=()=>this.state==="owed"&&this.
save();addEventListener("pagehide",o),document.addEventListener("visibilitychange",o)}group;user;store;name;open;end;lastTenure;state="ready";isKept=!1;static async open(e,t,n=null){let[s,o]=[Dn(t),T2(
t)],i=await o.read(),a=i??s?.saved,c=a?e.restore(a):n?e.invited(n):e.group(t);return i===null&&c.markDeliveredRead(),new r(c,e.keyring.public,o,s)}keep(){return this.isKept||this.group.keepIn(this.store),
this.isKept=!0,this.group}setEnd(e){return this.end=e,this.save()}setOpen(e){this.open=e,sessionStorage.setItem(Fy+this.group.id,e),this.list(Dn(this.group.id)?.saved)}async save(){if(this.name===void 0)
return;let[{user:e,name:t},{id:n}]=[this,this.keep()],s=Dn(n)?.name!==t;await Promise.all([this.group.persist(),s&&Ky.update(n,()=>JSON.stringify({user:e,id:n,name:t}))]),this.list(void 0)}list(e){if(!dh(
this.user))return;let{group:t,name:n="",open:s,end:o}=this,i={id:t.id,name:n,open:s,end:o,saved:e,visitedMs:Date.now()};localStorage.setItem(sf+t.id,JSON.stringify(i))}saveSoon(){if(this.state!=="read\
y"){this.state="owed";return}this.save(),this.state="pausing",setTimeout(()=>{let e=this.state==="owed";this.state="ready",e&&this.saveSoon()},M2)}};function Dn(r){return JSON.parse(localStorage.getItem(
sf+r)??"null")}function tr(){return Ht.import(mr().keyring)}function Gy(){let r=({public:t,keys:n})=>`${t} ${n.number}`,e=r(tr());addEventListener("storage",({key:t})=>t===Un&&r(tr())!==e&&location.reload())}function lf(){
return mr().unsaved}function of(r){return Promise.all(Fn().map(async({id:e})=>(await Dr.open(r,e)).group))}function L2({home:r,groups:e}){if(e.size>0)throw new Error(`${e.size} of your groups did not \
take the change, and your earlier key may still work there`);if(r)throw r}var I2=3e3,cf=class{constructor(e){this.home=e;this.options={home:e,transport:new Ui}}home;options;isReplacing=!1;client(e=""){
let t=!!mr().listed;return new wo({...this.options,key:tr(),name:e,protectsOwnership:!lf(),mayLackGroups:t,isFirstHome:!t})}async register(e,t){await e.register(af(e),t).catch(n=>{if(!(n instanceof Ne&&
n.problem.kind==="HandleTaken"))throw n})}async registerUnlessSilent(e){let t=new Promise(n=>setTimeout(n,I2));await Promise.race([jt(()=>this.register(e)),t])}async list(e,t){e.keyring.certificate&&(await e.
deposit(af(e),[t,...await of(e)]),mr().listed||await nf({listed:!0}))}async addPhrase(){let e=mr();await Fi(uh(tr().withRecovery()));let t=this.client();await t.deposit(af(t),[]).catch(async n=>{throw n instanceof
Ke&&await Fi(e),n}),L2(await t.announceKeys(await of(t)))}async confirmSaved(e){let t=this.client();t.keyring.unlocked(Mr.parse(e)),await this.register(t),await t.deposit(af(t),await of(t)),await nf({
unsaved:void 0,listed:!0})}async replaceKey(e,t,n){let s=this.client().withKeys(tr().unlocked(Mr.parse(e))),o=await of(s),{client:i,groups:a}=await(t?s.replacementOfAll(o):s.replacement(o));await Fi({
keyring:i.keyring.export(),listed:!0,unfinished:{groups:[],isInDoubt:!0}}),this.isReplacing=!0;let c=await i.announceKeys(a),l=[...c.groups.keys()].map(h=>({id:h,name:Dn(h)?.name||h.slice(0,8)})),f=l.
filter(({id:h})=>n.includes(h)),[u,d]=[l.filter(h=>!f.includes(h)),c.home!==null];await nf({gone:f,unfinished:d||u.length>0?{groups:u,isInDoubt:d}:void 0}),d&&await Wy(i,a.slice(o.length))}async restore(e){
let[{client:t,groups:n},s]=[await wo.recover(Mr.parse(e),this.options),tr()],o=s.public===t.keyring.public;if(!o&&Fn().length>0)throw new Error("this browser holds another member, who would be lost; u\
se another browser profile");let i=(o&&s.keys.number>t.keyring.keys.number?s:t.keyring).export();await Fi({keyring:i,listed:!0,unfinished:i===mr().keyring?mr().unfinished:void 0}),await Wy(t,n)}};async function Wy(r,e){
let t=async n=>{let s=await n.snapshot().catch(()=>null),o=await Dr.open(r,n.id);o.group.merge(n.save()),o.name=s?s.streams[0]?.state.settings.name:o.name??n.id.slice(0,8),await o.save()};await Promise.
all(e.map(t))}function af({keyring:r}){return`web-${r.public.slice(0,16)}`}var Vy="No server could answer for this group. Try again in a moment.",C2={InviteInvalid:"This invite has expired, is used up or was revoked, or is closed to you for now. Ask for a new one.",WrongKey:"\
The key in this browser has been replaced. Restore from your recovery phrase to go on.",Banned:"You are banned from this group.",NoAccess:"You are not a member here. Unless you are banned, an invite l\
ets you in."};function hh(r,e){return r instanceof te&&r.errors.some(({cause:t})=>t instanceof Ne&&t.problem.kind===e)}function cn(r){let e=r instanceof W&&C2[r.refusal];if(e)return e;if(r instanceof Ne&&
r.problem.kind==="Full")return"This server is full, and takes no more accounts. Ask its operator for more room.";if(r instanceof Tt)return`No receipt came, so that may or may not be saved. ${cn(r.cause)}`;
if(r instanceof Pt)return"The server is full. Members can still read, leave and delete. Ask its operator for more room.";let t=o=>hh(r,o);if(t("Full"))return"Your home says that the group's server is \
full. Ask its operator for more room.";if(t("Stopped"))return"Your home says that the group is stopped. Ask the operator of its server.";if(r instanceof Ne&&r.problem.kind==="BadToken")return"That tok\
en is not valid. It may have expired, or be used up.";if(ph(r))return`This server does not let you register. Ask its operator for a token, or to allow your key: ${tr().public}`;let n=Di(r);if(n)return`\
A server's answer failed the check \u201C${n.failure}\u201D, and was thrown away.`;if(r instanceof te)return Vy;let s=pr(r instanceof Error?r.message:String(r));return`${s.charAt(0).toUpperCase()}${s.
slice(1)}.`}function zy(r){let e=cn(r instanceof Tt?r.cause:r);return`${e===Vy?"No receipt has come yet.":e} The page keeps trying.`}function ph(r){return r instanceof Ne&&r.problem.kind==="NotAllowed"}
function Xe(r,...e){let t=r instanceof Fe&&r.evidence,n=t?ze("link",()=>_2(t),"Save the evidence"):"";re("problem").replaceChildren(Es(cn(r),n&&" ",n,...e))}async function ff(r,e){r.inert=!0;try{await e()}catch(t){
r.inert=!1,Xe(t)}}function ln(){re("problem").replaceChildren()}function _2(r){let e=URL.createObjectURL(new Blob([new Uint8Array(r)]));Object.assign(document.createElement("a"),{href:e,download:"fork\
.evidence"}).click()}var fn=re("dialog");function rr(r,e,t,n){let s=!1,[o,i]=[N("p",""),N("button","",t)];[o.role,i.type,fn.ariaLabel]=["alert","submit",r];let a=ze("link",()=>fn.close(),"Not now"),c=N("form","",N("h1","",
r),...e,o,N("footer","",i,a));return c.addEventListener("submit",async l=>{l.preventDefault(),[i.disabled,o.textContent]=[!0,""];try{await n(),s=!0,c.isConnected&&fn.close()}catch(f){o.append(cn(f))}i.
disabled=!1}),fn.replaceChildren(c),fn.onclose=()=>fn.open||c.remove(),fn.open||fn.showModal(),(c.querySelector("textarea, input")??i).focus(),new Promise(l=>fn.addEventListener("close",()=>l(s),{once:!0}))}
function Fr(r,e){return N("label","",r,e)}var uf=class{constructor(e,t){this.group=e;this.enter=t}group;enter;draw(e,t){let n=e&&!e.settings.rules.closed,s=n&&(e.role!=="Member"||!e.settings.rules.no_circles);mh("new-circle",s&&(()=>this.createCircle())),
mh("make-invite",n&&t&&t.role!=="Member"&&(()=>this.invite(e,t)));let o=t?.id===this.group.id;mh("leave",t&&!(o&&t.role==="Owner")&&(()=>this.leave(t))),re("leave").textContent=`Leave this ${o?"group":
"circle"}`}createCircle(){let e=yo(N("input",""));rr("New circle",["Only those whom you invite can see a circle, or tell that it exists.",Fr("Name",e)],"Create",async()=>this.enter(await this.group.createCircle(
e.value.trim())))}invite(e,t){let n=e.role==="Member"?[t.id]:[e.id,t.id],s=e.role==="Member"?"Any member of the group who has":"Anyone who has",o=N("div","",`${s} the link can join `,de(t.settings.name),
" for 7 days.");rr("Invite people",[o],"Make a link",async()=>{let i=new URL(`#${await this.group.invite(n)}`,location.href).href,a=Object.assign(N("textarea",""),{value:i,readOnly:!0,rows:5});rr("Inv\
ite people",[o,Fr("Link",a)],"Copy",()=>navigator.clipboard.writeText(i)),a.select()})}leave({id:e,settings:t}){let n=e===this.group.id?" or its circles":"",s=["You will no longer be able to read ",de(
t.name),`${n}. Your messages stay.`];rr("Leave?",[N("div","",...s)],"Leave",()=>this.group.leave(e))}};function mh(r,e){Object.assign(re(r),{hidden:!e,onclick:e||null})}var df=class{constructor(e,t,n){this.user=e;this.stream=t;this.send=n;this.box.value=sessionStorage.getItem(this.key)??"";let s=re("compose");s.addEventListener("input",()=>this.keep()),s.addEventListener(
"keydown",o=>{o.target!==this.box||o.key!=="Enter"||o.shiftKey||o.isComposing||(o.preventDefault(),s.requestSubmit())}),s.addEventListener("submit",o=>{o.preventDefault(),this.box.value.trim()&&this.submit(),
this.focus()})}user;stream;send;box=re("draft");get key(){return`guildhall.draft.${this.user}.${this.stream}`}keep(){this.box.value?sessionStorage.setItem(this.key,this.box.value):sessionStorage.removeItem(
this.key)}focus(){this.box.focus()}show(e){this.stream=e;let t=this.box.cloneNode();t.value=sessionStorage.getItem(this.key)??"",this.box.replaceWith(t),this.box=t}close(){re("compose").hidden=!this.box.
value}submit(){ln();try{if(new TextEncoder().encode(this.box.value).length>E.bodyBytes)throw new RangeError(`a message has at most ${at(E.bodyBytes,"byte")}`);this.send(this.stream,this.box.value),this.
box.value="",this.keep()}catch(e){Xe(e)}}};var B2={receipt:"Waiting for a receipt",tail:"Waiting for a message that is saved"},N2="This group cannot be reached. It will catch up by itself.",H2="The group's server no longer shows the history th\
at this browser has checked. Tell the group's owner",[P2,U2]=[5,2e3],hf=class{constructor(e,t){this.checks=e;this.register=t}checks;register;pause="Catching up";isOut=!1;isBroken=!1;offsetS=0;backlog;isRegistering=!1;awaited=null;session=null;ended=new AbortController;watch(e){
let{signal:t}=this.ended;this.session=e,addEventListener("offline",()=>this.reconnect("This device is offline"),{signal:t}),addEventListener("online",()=>this.reconnect(),{signal:t}),document.addEventListener(
"visibilitychange",()=>document.hidden||this.reconnect(),{signal:t})}reconnect(e="Reconnecting"){this.session?.reconnect(),this.pause=e,this.draw()}handle(e){if(e.kind==="Snapshot")[this.pause,this.isOut,
this.isBroken]=["Catching up",!1,!1],this.offsetS=e.snapshot.statement.value.time-performance.now()/1e3;else if(e.kind==="Commits"&&!this.pause)this.noteAge(e.state.tip.time);else if(e.kind==="CaughtU\
p")this.pause=null;else if(e.kind==="Reachable")this.isOut=!e.isReachable;else if(e.kind==="Reconnecting")this.pause=`Reconnecting. ${cn(e.cause)}`,this.isOut||=e.cause instanceof te||e.cause instanceof
Ut,this.isBroken||=["Rollback","Fork"].includes(Di(e.cause)?.failure??""),hh(e.cause,"NotRegistered")&&this.registerAgain();else return;this.draw()}get isFollowing(){return!this.ended.signal.aborted}checkHistory(){
if(this.isBroken)throw new Error("nothing is sent until the server shows this history again")}noteAge(e){let t=()=>{this.backlog=void 0,this.draw()};clearTimeout(this.backlog),this.backlog=performance.
now()/1e3+this.offsetS-e>P2?setTimeout(t,U2):void 0}async registerAgain(){this.isRegistering||(this.isRegistering=!0,await this.register().catch(e=>e instanceof te||Xe(e)),this.isRegistering=!1)}setAwaited(e){
this.awaited=e,this.draw()}end(){this.ended.abort(),re("outage").replaceChildren(),this.checks.set("tail","waiting","Ended")}draw(){if(this.ended.signal.aborted)return;let e=this.isBroken?`${H2}.`:this.
isOut?N2:"";re("outage").textContent!==e&&(re("outage").textContent=e);let t=this.backlog?"Catching up":this.awaited&&B2[this.awaited],n=this.pause??(this.isOut?"Waiting for the authority":t);this.checks.
set("tail",n?"running":"passed",n??"Each commit links to the last")}};var Xy=5,D2={Join:"your join",Accept:"your entry into a circle",Decline:"your refusal of an offer",Leave:"your leaving",SetName:"a change of name",SetHome:"a change of home",SetRole:"a change of role",
Set:"a change of settings",PassOwnership:"a change of owner",Invite:"an invite",Offer:"an offer",Retract:"a retraction",Purge:"a purge",Kick:"a kick",Ban:"a ban"};function F2(r){return r.kind==="Creat\
e"?N("span","","the circle ",de(r.name)):r.kind!=="Message"?D2[r.kind]??"a change":/^text\//i.test(r.content_type)?de(new TextDecoder().decode(r.body).slice(0,80)):"a message"}function gh(r){return[...r.
slice(0,Xy).flatMap((t,n)=>[n>0?", ":"",F2(t)]),r.length>Xy?", and more. ":". "]}var bo=class{constructor(e,t){this.group=e;this.keep=t}group;keep;root=Object.assign(N("div","offer"),{id:"lost",hidden:!0});get hasJoin(){
return this.group.lost().some(({addressed:e})=>e.stream===this.group.id&&e.entry.content.kind==="Join")}draw(){let e=this.group.lost().filter(({addressed:a})=>a.entry.content.kind!=="Message");this.root.
hidden=e.length===0;let t=gh(e.map(({addressed:a})=>a.entry.content)),n=ze("link",()=>ff(n,()=>this.each(e,a=>this.repeat(a))),"Send again"),s=ze("link",()=>this.each(e,a=>this.group.dismiss(a)),"Dism\
iss"),i=[`The server ${e.every(({isCertain:a})=>a)?"has":"may have"} lost ${at(e.length,"commit")} of yours: `,...t];this.root.replaceChildren(N("p","",...i,n," ",s))}async repeat(e){await this.group.
repeat(e).catch(t=>{let n=t instanceof Tt?t.cause instanceof W:t instanceof W&&t.refusal==="NoAccess";if(n&&e.addressed.entry.content.kind==="Create")return this.group.dismiss(e),Xe("it is too late to\
 bring that circle back. Make a new one");if(!(n||t instanceof W||t instanceof fr))throw t;Xe(t)})}async each(e,t){let n=this.hasJoin;try{for(let s of e)await t(s)}finally{this.draw(),await this.keep(),
n&&!this.hasJoin&&location.reload()}}};var pf=class{lines=new Map;show(e,...t){this.drop(e);let n=Es(...t);this.lines.set(e,n),re("notice").prepend(n)}drop(e){this.lines.get(e)?.remove(),this.lines.delete(e)}};function mf(r){return r?.tenures.
findLast(({copied:e})=>e!==null)?.copied??null}function gf(r){return`The group has gone on from a copy. What was saved after ${new Date(r*1e3).toLocaleString()} may be lost.`}function Yy({current:{copied:r,
server:e},tenures:t},n){let[s,o]=[n.server(e),t.at(-2)?.server===e];return r!==null?o?[]:["The group has gone on from a copy at ",s,"."]:o?["The group's server, ",s,", has a new key. The owner signed \
for it."]:["The group was just handed to ",s,". The owner and both servers signed for it."]}var q2=20,wf=class{constructor(e,t){this.group=e;this.people=t;this.root.id="offers",this.root.ariaLabel="Offers"}group;people;root=N("ul","");rows=new Map;drawn="";asked=0;mayHaveAny=!1;handle({kind:e}){
(e==="Offers"||(e==="Snapshot"||e==="Reachable")&&this.mayHaveAny)&&this.refresh()}async refresh(){this.mayHaveAny=!0;let e=++this.asked,n=await jt(async()=>{let a=[];if(e===this.asked)for await(let c of this.
group.offers())a.push(c);return a}).catch(()=>null);if(!n||e!==this.asked||(this.mayHaveAny=n.length>0,JSON.stringify(n)===this.drawn))return;this.drawn=JSON.stringify(n);let s=n.sort((a,c)=>c.expires-
a.expires).slice(0,q2),o=n.length-s.length,i=s.map(a=>[JSON.stringify(a),a]);this.rows=new Map(i.map(([a,c])=>[a,this.rows.get(a)??this.row(c)])),this.root.replaceChildren(...this.rows.values(),...o>0?
[N("li","offer",`and ${at(o,"older offer")}`)]:[])}row({circle:e,name:t,maker:n}){let s=async a=>{await ff(i,()=>this.group.write(e,{kind:a})),await this.refresh()},o=["Accept","Decline"].map(a=>ze("l\
ink",()=>s(a),a)),i=N("li","offer",N("span","",this.people.label(n)," offers you a place in ",de(t)),...o);return i}};var yf=class{constructor(e,t){this.outbox=e;this.screen=t;e.onChange(()=>this.draw())}outbox;screen;rows=new Map;seen=new Set;isStarted=!1;start(){this.isStarted=!0,this.draw()}send(e,t){this.added(this.
outbox.addText(crypto.randomUUID(),e,t))}retract({stream:e,position:t,entry:n}){let s=`retract ${e} ${t} `;if(!n||[...this.rows.keys()].some(i=>i.startsWith(s)))return;let o={kind:"Retract",position:t,
salt_hash:b.salt(n.salt)};this.added(this.outbox.add(s+crypto.randomUUID(),e,o))}saw(e){if(this.isStarted&&this.rows.size===0)return;let t=new Set(e.map(({header:n})=>n.author));for(let{id:n,status:s,
authorHash:o}of this.outbox.items())s==="Waiting"&&t.has(o)&&this.seen.add(n);this.draw()}added(e){e.catch(Xe),this.start(),re("outbox").lastElementChild?.scrollIntoView({block:"nearest"})}draw(){if(!this.
isStarted)return;let e=new Map(this.outbox.items().flatMap(n=>this.isListed(n)?[[n.id,n]]:[]));for(let[n,{shown:s,content:o}]of this.rows){if(e.has(n))continue;s.remove(),this.rows.delete(n);let i=o?.
kind==="Message"&&this.outbox.get(n);i&&this.screen.stream(i.stream)?.timeline.scrollToEnd()}for(let n of e.values())this.drawRow(n);let t=n=>[...e.values()].some(s=>s.status===n&&this.isReadable(s));
this.screen.setAwaited(t("Sent")?"tail":t("Waiting")?"receipt":null)}isListed(e){let{id:t,stream:n,position:s}=e;return e.failure&&this.seen.delete(t),s===null?!this.seen.has(t)&&!e.isNeedless:(this.seen.
delete(t),this.rows.has(t)&&(!this.isReadable(e)||s>=(this.screen.stream(n)?.timeline.end??0n)))}isReadable({stream:e,position:t}){let n=this.screen.stream(e)?.timeline.member.floor;return n!==void 0&&
(t??n)>=n}drawRow(e){let t=this.rows.get(e.id)??this.addRow(e),[n,s,o]=this.describe(e);if(t.status===n+o)return;let i=(l,f)=>ze("link",()=>f().catch(Xe),l),a=n==="held"||n==="failed"&&e.content,c=N("\
small","",s,de(t.streamName),o);a&&c.append(i("Send again",()=>this.outbox.retry(e.id))),n!=="waiting"&&n!=="saved"&&c.append(i(a?"Discard":"Dismiss",()=>this.outbox.discard(e.id))),[t.status,t.shown.
className]=[n+o,n],t.shown.lastElementChild?.replaceWith(c)}addRow({id:e,stream:t,content:n}){let s=this.screen.stream(t),o=n?.kind==="Retract"?["Retract: ",de(s?.timeline.textAt(n.position)?.slice(0,
80)??`#${n.position}`)]:[de(n?.kind==="Message"?new TextDecoder().decode(n.body):"")],i=N("li","",N("p","unsent",...o),N("small","")),a={shown:i,content:n,streamName:s?.name??"a circle that you are no\
 longer in",status:""};return this.rows.set(e,a),re("outbox").append(i),a}describe(e){let[{status:t,failure:n},{problem:s}]=[e,this.outbox];return n?["failed","To ",`: ${j2(n,e.content!==null)}`]:t===
"Waiting"?s?["held","To ",`: ${zy(s)}`]:["waiting","Sending to ",""]:this.isReadable(e)?["saved","Saved in ",""]:["unreadable","Saved in ",", where you can no longer read it."]}};function j2(r,e){return r===
"Unknown"?"It may have been saved before you were removed.":r==="OverQuota"?"It is longer than you may write in this group for now.":r==="Lost"&&e?"The server has lost this. Send it again, unless it w\
as retracted or removed since.":r==="Lost"?"The server has lost a message of yours, which this browser no longer has.":cn(r==="NotMember"?new fr:new W(r))}var K2=500,xf=class{constructor(e,t){this.group=e;this.onNewKey=t}group;onNewKey;keyNumbers=new Map;former=new Set;names=new Map;current=new Set;wanted=new Set;isAsking=!1;edits=null;isDrawn=!0;label(e){
return this.want(e),this.knownLabel(e)}knownLabel(e){let t=N("span","who",de(this.nameOf(e))," ",an(e));return t.dataset.key=e,t.classList.toggle("former",this.former.has(e)),t}avatar(e){return Zl(e,this.
nameOf(e))}keyTag(e,t,n){let s=N("small","tag");return Object.assign(s.dataset,{signer:e,number:t,words:n}),s.title="A key is replaced when a device is lost or stolen.",this.drawTag(s),s}drawTag(e){let{
signer:t="",number:n,words:s=""}=e.dataset;!e.textContent&&(this.keyNumbers.get(t)??0)>Number(n)&&(e.textContent=s)}holdTo(e){this.edits!==e&&this.current.clear(),this.edits=e}notePurges(e){e.some(({header:t,
changesRoster:n})=>t.class==="Purge"&&n)?this.refresh():e.some(({entry:t})=>t?.content.kind==="Purge")&&(this.former.size>0&&this.current.clear(),this.wantShown())}refresh(){this.current.clear(),this.
wantShown()}wantShown(){for(let{dataset:e}of document.querySelectorAll("[data-key]"))this.want(e.key??"")}setRow(e,t){this.current.add(e),this.note(e,t)}note(e,{profile:t,keys:n}){let s=this.keyNumbers.
get(e)??n.number;this.former.delete(e),this.names.set(e,t.name),this.keyNumbers.set(e,Math.max(s,n.number)),n.number>s&&this.onNewKey(e),this.isDrawn=!1}want(e){this.current.has(e)||(this.current.add(
e),this.wanted.add(e),this.isAsking||this.ask())}async ask(){for(this.isAsking=!0,await ef();this.wanted.size>0;){let e=[...this.wanted];this.wanted.clear();try{let t=await jt(()=>this.group.members(this.
group.id,e));for(let[o,i]of t)this.note(o,i);this.draw();let n=e.filter(o=>!t.has(o)),s=n.length>0?await jt(()=>this.recentNames()):null;for(let o of n)this.former.add(o),this.names.set(o,s?.get(o)??"");
this.isDrawn=!1,this.draw()}catch(t){t instanceof W||Xe(t)}}this.isAsking=!1}async recentNames(){let e=new Map,{page:t}=await this.group.read(this.group.id,{kind:"Before",end:2n**64n-1n,count:K2});for(let{
author:n,content:s}of t.flatMap(({entry:o})=>o??[]))s.kind==="Join"||s.kind==="Create"?e.set(n,s.profile.name):s.kind==="SetProfile"?e.set(n,s.value.name):s.kind==="SetName"&&e.set(n,s.value);return e}draw(){
if(!this.isDrawn){this.isDrawn=!0;for(let e of document.querySelectorAll("[data-key]")){let t=e.dataset.key??"",n=e.querySelector("bdi"),s=n?this.nameOf(t):th(this.nameOf(t));e.classList.toggle("forme\
r",this.former.has(t)),(n??e).textContent!==s&&((n??e).textContent=s)}for(let e of document.querySelectorAll("[data-signer]"))this.drawTag(e)}}nameOf(e){let t=this.names.get(e)??"";return Jl(t)?pr(t):
"someone"}};var $2=1e3,Jy=40,Zy={Owner:0,Moderator:1,Member:2},bf=class{constructor(e,t,n,s){this.group=e;this.stream=t;this.people=n;this.onChange=s}group;stream;people;onChange;roles=new Map;listed=null;wanted=null;isListing=!1;async load({
tip:e}){if(this.wanted=e.roots.roster,!this.isListing){this.isListing=!0;try{for(;this.listed!==this.wanted;){let t=this.wanted;this.roles=await jt(()=>this.list()),this.listed=t;for(let[n]of this.shown())
this.people.want(n);this.onChange()}}catch(t){t instanceof W||Xe(t)}this.isListing=!1}}follow(e){e.members<=Jy&&this.load(e)}roleOf(e){return this.roles.get(e)}rows(e){let t=this.shown(),n=t.map(([o,i])=>N(
"li","",this.people.avatar(o),this.people.knownLabel(o),this.people.keyTag(o,0,"new key"),i==="Member"?"":N("small","role",i.toLowerCase()))),s=e-BigInt(t.length);return s>0n&&t.length>0?[...n,N("li",
"more",`and ${at(s,"other")}`)]:n}shown(){return[...this.roles].sort(([,e],[,t])=>Zy[e]-Zy[t]).slice(0,Jy)}async list(){let e=new Map;for await(let[t,n]of this.group.list(this.stream,"Roster"))if(this.
stream===this.group.id&&this.people.setRow(t,n),e.set(t,n.role).size>=$2)break;return e}};var vf=class{root;choose;name=de("");constructor(e,t){this.choose=ze(e,t,this.name),this.root=N("li","",this.choose)}draw(e,t,n){this.name.textContent!==pr(e)&&(this.name.textContent=pr(e)),Ql(this.choose,
t),this.choose.ariaCurrent=String(n)}};var W2=300,G2=new Intl.DateTimeFormat(void 0,{timeStyle:"short"}),V2=new Intl.DateTimeFormat(void 0,{dateStyle:"medium",timeStyle:"medium"}),z2=new Intl.DateTimeFormat(void 0,{dateStyle:"full"});function wh({
header:r}){return z2.format(r.time*1e3)}function ji(r,{position:e,id:t,header:n},...s){let o=n.time*1e3,i=N("span","stamp",G2.format(o),N("span","",` \xB7 #${e}`));return i.title=`${V2.format(o)}
Commit ${t}
Tenure ${n.tenure}`,N("li",r,...s,i)}function yh(r,e){let t=` A message was here, and commit #${e} provably removed it.`;return ji("withheld",r,N("p","",N("strong","","Withheld."),t))}function xh(r,e){
if(!r.entry)return yh(r,r.purge);let{author:t,content:n}=r.entry,{people:s,checks:o}=e;if(n.kind==="Seal"){if(e.serverOf(r.header.tenure)===n.server)return ji("event",r,N("p","",o.server(n.server)," t\
ook a new key for this group"));let f=[` Tenure ${r.header.tenure} sealed this stream. It goes on under `,o.server(n.server)];return ji("seal",r,N("p","",N("strong","","Handoff."),...f))}if(n.kind!=="\
Message")return ji("event",r,N("p","",...X2(n,s.label(t),e)));let i=/^text\//i.test(n.content_type)?N("p","text",pr(new TextDecoder().decode(n.body))):N("p","opaque",`${at(n.body.length,"byte")} of `,
de(n.content_type));i.dir="auto";let{signer:a}=r.entry.annex,c=s.keyTag(t,a.kind==="Certified"?a.value.number:0,"earlier key"),l=ji("message",r,s.avatar(t),N("div","author",s.label(t),c),i);if(t===e.me){
let f=ze("link retract",()=>e.retract(r),"Retract");l.append(f),l.tabIndex=-1}return l}function ex(r,{entry:e,header:t}){let n=JSON.stringify(r.entry?.annex.signer)===JSON.stringify(e?.annex.signer);return r.
entry?.author===e?.author&&n&&t.time-r.header.time<W2}function X2(r,e,{people:t,checks:n}){switch(r.kind){case"Create":return[e," created ",de(r.name)];case"Join":return[e," joined"];case"Add":return[
e," added ",t.label(r.user)];case"Offer":return[e," offered a place to ",t.label(r.user)];case"Accept":return[e," joined"];case"Decline":return[e," declined a place"];case"Certify":case"CertifyAtHome":
return[t.label(r.user),r.certificate.number?" replaced their key":" added a recovery key"];case"Upgrade":return["The server moved this stream to a newer format"];case"Close":return["The last member we\
nt, and the server closed this circle"];case"Leave":return[e," left"];case"Kick":return[e," removed ",t.label(r.user)];case"Ban":return[e," banned ",t.label(r.user)];case"Unban":return[e," lifted the \
ban on ",t.label(r.user)];case"SetRole":return[e," made ",t.label(r.user),` a ${r.role.toLowerCase()}`];case"SetName":return[e," changed their name"];case"SetHome":return[e," changed their home"];case"\
SetProfile":return[e," changed their profile"];case"Set":return[e,...J2(r.value)];case"Invite":return[e," made an invite"];case"Revoke":return[e," revoked an invite"];case"PauseInvite":return[e,r.is_paused?
" paused an invite":" resumed an invite"];case"RateInvite":return[e,` let an invite admit ${r.per_minute??"any number"} a minute`];case"Retract":return[e,` retracted #${r.position}`];case"Purge":return[
e,` purged ${Qy(r.ranges)}`];case"Missing":return[`The copy lacked the texts of ${Qy(r.ranges)}`];case"PassOwnership":return[t.label(r.user)," is now the owner"];case"Removal":return[t.label(r.user),"\
 is no longer in the group"];case"Expire":return[`Messages before #${r.before} expired`];case"Home":return["The addresses of the home ",n.server(r.home)," were noted"];case"Loss":return[`The server we\
nt on from a copy. Anything from #${r.first_lost} until here is lost.`];case"Standby":return r.value?[n.server(r.value.server)," is now the standby. It keeps a copy of every circle."]:["The standby wa\
s dismissed"];case"HandoffAborted":return["A handoff to ",n.server(r.server)," was given up. That server may have read a copy."]}}function Qy(r){return r.map(({start:e,end:t})=>t>e+1n?`#${e} to #${t-1n}`:
`#${e}`).join(", ")}function Y2({kind:r,value:e}){let t=e?"only moderators":"every member";switch(r){case"ReadOnly":return` let ${t} post`;case"SlowS":return e?` made members wait ${at(e,"second")} be\
tween posts`:" turned slow mode off";case"NoCircles":return` let ${t} make circles`;case"Guarded":return` let ${e?"only the owner":"moderators"} set expiry and make large purges`;case"Heir":return e?"\
 named the circle's heir":" named no heir";case"Closed":return e?" closed the group":" opened the group again"}}function J2(r){switch(r.kind){case"Name":return[" renamed this to ",de(r.value)];case"To\
pic":return[" set the topic: ",de(r.value)];case"History":return[r.value==="Full"?" opened history from here on to newcomers":" closed history to newcomers"];case"RetentionS":return[r.value===null?" t\
urned expiry off":` made messages expire after ${at(r.value,"second")}`];case"KeysOpen":return[` let ${r.value?"every member":"only moderators"} set application keys`];case"Rule":return[Y2(r.value)];case"\
Key":return[r.value?" set the key ":" removed the key ",de(r.name)]}}var tx=1e3,bh=50,Z2=80;function rx({entry:r}){let e=r?.content.kind;return(e==="Set"||e==="Create")&&r?.annex.covers.some(t=>t?.kind==="Salt")===!0}function Q2({entry:r},e){let t=r?.content;return t?.
kind==="Retract"?t.position===e:!!t&&"ranges"in t&&t.ranges.some(({start:n,end:s})=>n<=e&&e<s)}var kf=class{constructor(e,t,n,s,o){this.member=e;this.context=t;this.readBefore=n;this.readAt=s;this.onRead=
o;this.end=e.floor,this.root.addEventListener("scroll",()=>this.isAtEnd&&this.noteEnd()),new ResizeObserver(()=>this.isFollowing&&this.scrollToEnd()).observe(this.root)}member;context;readBefore;readAt;onRead;top=N(
"div","top");list=N("ol","");root=N("div","timeline",this.top,this.list);rows=[];end;endPx=0;purgesWhileLoading=null;unreadFrom=null;firstNew=null;get isAtEnd(){return this.root.scrollHeight-this.root.
scrollTop-this.root.clientHeight<Z2}get isFollowing(){return!!this.root.hidden||this.isAtEnd||this.root.scrollTop>=this.endPx}noteEnd(){this.endPx=this.root.scrollTop;let e=this.rows.at(-1);e&&!this.root.
hidden&&this.unreadFrom===null&&this.onRead(e.commit)}textAt(e){let t=this.rows.find(({commit:n,shown:s})=>n.position===e&&s.className==="message");return(t&&Pl(t.commit)?.text)??null}jumpTo(e){let[t,
n]=[e[0],e.at(-1)];if(!(!t||!n||e.length<bh||!this.isFollowing||this.purgesWhileLoading)){if(t.position>this.end)for(let{shown:s}of this.rows.splice(0))s.remove();this.append(e,n.position+1n)}}async showUnread(e){
this.unreadFrom=e;let t=()=>this.rows[0]?.commit.position??0n;for(let o=-1n;t()>e&&t()!==o&&this.rows.length<tx;)o=t(),this.purgesWhileLoading||await this.loadOlder(o);let n=({commit:o})=>o.position>=
e&&o.header.class==="Message",s=this.rows.find(o=>n(o)&&o.commit.entry?.author!==this.context.me);if([this.firstNew,this.unreadFrom]=[s&&t()<=e?s.commit.position:null,null],this.divide(0,this.rows.length),
!s||this.root.hidden)return this.scrollToEnd();s.shown.scrollIntoView({block:"start"}),this.endPx=Number.POSITIVE_INFINITY,this.isAtEnd&&this.scrollToEnd()}append(e,t){let n=e.filter(({position:a})=>a>=
this.end);t>this.end&&(this.end=t);let s=this.isFollowing,o=this.rowsOf(n);this.list.append(...o.map(({shown:a})=>a)),this.rows.push(...o);let i=n.filter(({header:a})=>a.class==="Purge");if(this.withhold(
i),this.purgesWhileLoading?.push(...i),s&&!this.purgesWhileLoading)for(let{shown:a}of this.rows.splice(0,Math.max(0,this.rows.length-tx)))a.remove();this.divide(0,1),this.divide(Math.max(this.rows.length-
o.length,0),this.rows.length),this.drawTop(),s?this.scrollToEnd():this.endPx=Number.POSITIVE_INFINITY}keepOnly(e,t){let n=c=>e.has(c),s=e.position(t);s<this.end&&(this.end=s),this.end=e.keptBefore(this.
end);for(let{commit:c,shown:l}of this.rows)n(c.position)||l.remove();this.rows=this.rows.filter(({commit:c})=>n(c.position));let o=this.rows.splice(0,this.rows.findLastIndex(({purge:c})=>c!==null&&!n(
c))+1);for(let{shown:c}of o)c.remove();let i=o.length>0||this.rows.length===0||this.purgesWhileLoading!==null,a=this.rows[0]?.commit.position??this.end;this.purgesWhileLoading=null,this.drawTop(),i&&a>
this.member.floor&&this.loadOlder(a)}scrollToEnd(){this.root.hidden||(this.root.scrollTop=this.root.scrollHeight,this.noteEnd())}rowsOf(e){return e.map(t=>({commit:t,shown:xh(t,this.context),purge:t.purge}))}divide(e,t){
this.rows.slice(e,t).forEach(({commit:n,shown:s},o)=>{let[i,a]=[this.rows[e+o-1],wh(n)],c=!i||wh(i.commit)!==a;s.querySelector(".day")?.remove();let l=n.position===this.firstNew,f=[l&&"New",c&&a].filter(
Boolean).join(" \xB7 ");f&&s.prepend(N("div",l?"day new":"day",f));let u=!c&&!l&&[i.shown,s].every(({className:d})=>d==="message");s.toggleAttribute("data-continues",u&&ex(i.commit,n))})}withhold(e){if(e.
length!==0)for(let[t,n]of this.rows.entries()){let s=rx(n.commit)&&e.find(a=>Q2(a,n.commit.position));s&&this.reread(n,s.position).catch(Xe);let o=n.shown.className==="message"&&e.find(a=>ml(a,n.commit));
if(!o)continue;let i=yh(n.commit,o.position);n.shown.replaceWith(i),[n.shown,n.purge]=[i,o.position],this.divide(t,t+2)}}async reread(e,t){let n=await jt(()=>this.readAt(e.commit.position)),s=this.rows.
indexOf(e);if(s<0||n?.id!==e.commit.id||rx(n))return;let o=xh(n,this.context);e.shown.replaceWith(o),this.rows[s]={commit:n,shown:o,purge:n.purge??t},this.divide(s,s+2)}async loadOlder(e){let t=[];this.
purgesWhileLoading=t,this.drawTop();let n=await this.readBefore(e).catch(i=>Xe(i));if(this.purgesWhileLoading!==t)return;let s=this.root.scrollHeight-this.root.scrollTop,o=this.rowsOf(n??[]);this.list.
prepend(...o.map(({shown:i})=>i)),this.rows.unshift(...o),this.divide(0,o.length+1),this.withhold(t),this.purgesWhileLoading=null,this.drawTop(),this.root.scrollTop=this.root.scrollHeight-s,this.endPx=
Number.POSITIVE_INFINITY}drawTop(){let{floor:e}=this.member,t=this.rows[0]?.commit.position??e,n=`${t} ${this.purgesWhileLoading!==null}`;if(this.top.dataset.state===n)return;if(this.top.dataset.state=
n,t>e){let i=ze("older",()=>this.loadOlder(t),`Load older (${at(le(t)-le(e),"commit")} above your floor)`);i.disabled=this.purgesWhileLoading!==null,this.top.replaceChildren(i);return}let s=le(e),o=s===
0n?"This is the start of the stream.":`The ${at(s,"commit")} before it ${s===1n?"is":"are"} not yours to read.`;this.top.replaceChildren(N("p","floor",N("strong","",`Your floor is #${e}.`),` ${o}`))}};var nx=20,vo=class r{constructor(e,t,n,s){this.client=e;this.homeUrl=t;this.list=n;this.shown=s;r.current?.closed.abort(),r.current?.inbox?.close(),r.current=this,n.replaceChildren();for(let o of Fn())
!o.end&&o.id!==s?.group.id&&this.addLink(o)}client;homeUrl;list;shown;static current;closed=new AbortController;links=new Map;groups=[];inbox;addLink({id:e,name:t},...n){let s=N("a","",N("span","unsee\
n","Return to "),de(t));this.links.set(e,Object.assign(s,{href:`#${e}`})),this.list.append(N("li","",s,...n))}async lookBack(e){let t=await Dr.open(this.client,e.id);if((await t.group.snapshot()).streams.
length===0)return;await t.setEnd(null);let n=t.group.lost().length>0;this.addLink(e,` You are a member again.${n?" The server has lost commits of yours.":""}`)}async start(){let e=Fn().sort((i,a)=>(a.
visitedMs??0)-(i.visitedMs??0)),t=e.filter(({id:i})=>this.links.has(i));(async()=>{for(let i of e.filter(({end:a})=>a).slice(0,nx))this.closed.signal.aborted||await this.lookBack(i).catch(()=>{})})();
let s=(await Promise.allSettled(t.map(({id:i})=>Dr.open(this.client,i)))).flatMap(i=>i.status==="fulfilled"?[i.value.keep()]:[]);this.groups=[...this.shown?[this.shown.group]:[],...s.slice(0,this.isMultiplexed?
nx:0)];let{signal:o}=this.closed;addEventListener("online",()=>this.restart(),{signal:o}),document.addEventListener("visibilitychange",()=>this.restart(),{signal:o}),o.aborted||this.restart()}markRead(e){
this.shown&&this.inbox?.markRead(this.shown.group.id,e)}get isMultiplexed(){let t=performance.getEntries().some(({name:n,nextHopProtocol:s})=>n.startsWith(this.homeUrl)&&s==="http/1.1");return this.homeUrl.
startsWith("https:")&&!t}async restart(){this.inbox?.sync().catch(()=>{}),this.inbox?.close(),this.inbox=document.hidden||this.groups.length===0?void 0:this.client.inbox(this.groups);let[e,t]=[new Map,
new Map];for await(let{group:n,stream:s,count:o}of this.inbox??[]){let i=(t.get(n)??0)-(e.get(s)??0)+(o??0);t.set(n,i),e.set(s,o??0);let a=this.links.get(n);a?Ql(a,i):this.shown?.setUnread(s,o??0)}}};var eS=100,Sf=class{constructor(e,t,n,s){this.kept=e;this.checks=s;let[{group:o},i]=[e,t.keyring.public];this.group=o,this.people=new xf(o,c=>this.notices.show(c,this.people.label(c)," has replaced th\
eir key.")),this.actions=new uf(o,c=>this.select(c)),this.selected=o.id,this.context={me:i,checks:s,people:this.people,serverOf:c=>o.chain?.tenures[c]?.server,retract:c=>this.pending.retract(c)},this.
composer=new df(i,o.id,(c,l)=>this.send(c,l)),this.liveness=new hf(s,()=>n.register(t)),this.pending=new yf(o.outbox,{stream:c=>{let l=this.streams.get(c);return l&&{name:l.state.settings.name,timeline:l.
timeline}},setAwaited:c=>this.liveness.setAwaited(c)});let a=(c,l)=>{this.counts.set(c,l),this.draw(c)};this.unread=new vo(t,n.home.web,re("others"),{group:o,setUnread:a})}kept;checks;streams=new Map;people;notices=new pf;group;context;actions;composer;pending;unread;counts=new Map;lastRead;liveness;selected;verifiedCommits=0;isBanned=!1;caughtUp=!1;async follow(e){
re("hall").hidden=!1;let{open:t}=this.kept;e.snapshot.streams.some(({state:o})=>o.head.stream===t)&&this.select(t),this.composer.focus(),e.snapshot.refusals.some(o=>o&&o!=="AlreadyMember")&&this.notices.
show("invite","Part of this invite is no longer good.");let n=new wf(this.group,this.people),s=new bo(this.group,()=>this.kept.save());re("notice").after(n.root,s.root),this.liveness.watch(e),await this.
unread.start(),document.addEventListener("visibilitychange",()=>{this.drawTitle(),!document.hidden&&this.streams.get(this.selected)?.timeline.isFollowing&&this.showUnread()});try{for await(let o of e)
this.handle(o),this.liveness.handle(o),this.pending.saw("commits"in o?o.commits:[]),n.handle(o),o.kind==="Lost"&&s.draw(),this.kept.name=this.streams.get(this.group.id)?.state.settings.name??this.kept.
name,this.kept.saveSoon(),await ef()}finally{this.liveness.end()}if(this.composer.close(),n.root.remove(),s.draw(),s.hasJoin&&!this.isBanned)return this.notices.show(this.group.id,"You are no longer a\
 member of this group. Your join may be lost.");await this.kept.setEnd(this.isBanned?"banned":"out"),this.notices.show(this.group.id,this.isBanned?"You have been banned from this group.":"You are no l\
onger a member of this group.")}handle(e){let{checks:t,group:n}=this;switch(e.kind){case"Snapshot":n.chain&&t.showChain(n.chain,n),t.showSnapshot(e.snapshot);for(let s of e.snapshot.streams)this.open(
s);for(let s of this.streams.keys())this.draw(s);for(let s of e.snapshot.disputed)this.notices.show(s,"A circle is left out: a former server showed you another history of it.");break;case"Commits":this.
add(e),this.draw(e.stream);break;case"CaughtUp":if(this.caughtUp)break;this.caughtUp=!0,this.showUnread(),this.pending.start();break;case"Newest":this.streams.get(e.stream)?.timeline.jumpTo(e.commits);
break;case"StreamRemoved":this.close(e.stream);break;case"Handoff":{t.showChain(e.chain,n);let s=Yy(e.chain,t);s.length>0&&this.notices.show("handoff",...s);break}case"Lost":{let[s,{lastTenure:o}]=[mf(
n.chain),this.kept],i=o&&n.chain?.continues(o);s!==null&&!i&&this.notices.show("handoff",gf(s));break}}}open({state:e,member:t,numbering:n}){let s=e.head.stream,o=this.streams.get(s),i=o?.numbering.parting(
n)??null;if(s===this.group.id&&(this.people.holdTo(e.edits),i!==null&&this.people.refresh(),this.people.setRow(this.context.me,t)),o?.timeline.member.joined===t.joined){this.setState(o,e),i!==null&&o.
timeline.keepOnly(n,i),this.streams.set(s,{...o,numbering:n});return}o?.timeline.root.remove(),this.notices.drop(s),s===this.selected&&ln();let a=async d=>{let{page:h}=await this.group.read(s,{kind:"M\
essagesBefore",start:0n,end:d,count:eS});return this.noteVerified(h),h.filter((p,m)=>m===0||!p.isSkippable)},c=async d=>(await this.group.read(s,{kind:"From",start:d,count:1})).page[0],l=new kf(t,this.
context,a,c,d=>this.markRead(d));l.root.hidden=s!==this.selected,re("timelines").append(l.root);let f=new bf(this.group,s,this.people,()=>this.drawMembers()),u=o?.button??new vf(s===this.group.id?"wid\
e":"circle",()=>this.select(s));o||re("streams").append(u.root),this.streams.set(s,{timeline:l,roster:f,button:u,numbering:n,state:e}),s===this.selected&&f.load(e),this.drawMembers()}close(e){let t=this.
streams.get(e);t&&(t.timeline.root.remove(),t.button.root.remove(),this.streams.delete(e),this.notices.show(e,"You are no longer in ",de(t.state.settings.name),"."),this.drawMembers())}setState(e,t){let n=e.
state.members!==t.members,s=e.state.settings.rules!==t.settings.rules;e.state=t,s&&this.drawActions(),n&&t.head.stream===this.selected&&this.drawMembers(),[this.group.id,this.selected].includes(t.head.
stream)&&e.roster.follow(t)}add({stream:e,state:t,end:n,...s}){let o=this.streams.get(e);if(!o)return;let i=[...s.commits,...s.notices].sort((a,c)=>Number(a.index-c.index));if(this.setState(o,t),this.
noteVerified(i),e===this.group.id){this.people.holdTo(t.edits),this.people.notePurges(i);let a=i.at(-1)?.entry?.content;this.isBanned=a?.kind==="Ban"&&a.user===this.context.me}o.timeline.append(i,n),document.
hidden&&this.caughtUp&&i.some(({header:a})=>a.class==="Message")&&this.drawTitle(!0)}drawTitle(e=document.hidden&&document.title.startsWith("\u25CF")){let t=this.streams.get(this.selected)?.state.settings.
name;t!==void 0&&(document.title=`${e?"\u25CF ":""}${pr(t)} \xB7 Guildhall`)}showUnread(){let e=this.streams.get(this.selected)?.timeline,t=this.group.markers.find(({stream:n})=>this.selected.startsWith(
n))?.next??0n;e?.showUnread(t>e.member.joined?t:e.member.joined+1n)}markRead(e){!this.caughtUp||document.hidden||e===this.lastRead||(this.lastRead=e,this.unread.markRead(e),this.kept.saveSoon())}noteVerified(e){
this.verifiedCommits+=e.length,this.checks.set("history","passed",`${at(this.verifiedCommits,"commit")} and their authors`)}select(e){this.selected=e,this.kept.setOpen(e),this.liveness.isFollowing&&ln(),
this.composer.show(e);for(let[n,{timeline:s}]of this.streams)s.root.hidden=n!==e;let t=this.streams.get(e);this.showUnread(),t?.roster.load(t.state),this.drawMembers();for(let n of this.streams.keys())
this.draw(n)}drawMembers(){let e=this.streams.get(this.selected);re("members").replaceChildren(...e?.roster.rows(e.state.members)??[]),this.people.draw(),this.drawActions()}drawActions(){let e=t=>{let n=this.
streams.get(t);return n&&{id:t,settings:n.state.settings,role:n.roster.roleOf(this.context.me)??n.timeline.member.role}};this.actions.draw(e(this.group.id),e(this.selected))}draw(e){let t=this.streams.
get(e);if(!t)return;let{state:n}=t,o=e===this.selected&&this.lastRead?.stream===e&&t.timeline.isFollowing?0:this.counts.get(e)??0;if(t.button.draw(n.settings.name,o,e===this.selected),e===this.selected){
let{name:i,topic:a}=n.settings;this.drawTitle(),re("title").replaceChildren(de(i)),re("topic").replaceChildren(...a?[de(a)]:[]),re("subtitle").replaceChildren(`${this.selected===this.group.id?"Group":
"Circle"} of ${at(n.members,"member")}`,...a?[" \xB7 ",de(a)]:[])}}send(e,t){if(!this.streams.get(e))throw new W("NoAccess");this.liveness.checkHistory(),this.pending.send(e,t)}};function sx(r){return Object.assign(N("input",""),{type:"checkbox",checked:r})}var Ef=class{constructor(e){this.account=e;re("restore").addEventListener("click",()=>this.restore()),addEventListener("s\
torage",({key:t})=>t===Un&&this.remind()),this.remind()}account;get host(){return new URL(this.account.home.web).host}remind(){let{unfinished:e}=mr();re("reminder").replaceChildren(...e?[this.warning(
e)]:this.reminder())}warning({groups:e,isInDoubt:t}){let n=e.flatMap(({name:o})=>["Your earlier key may still work in ",de(o),". "]);return Es(...n,t?"Your home could not show that it lists all your g\
roups. Your earlier key still works in any that this page lacks, so open those by an invite. ":"",ze("link",()=>this.replace(),"Replace it again"))}reminder(){let[e,t]=[tr().certificate!==null,lf()!==
void 0],n=e?"Clearing this browser's data would lose your groups.":"You have no recovery phrase. A lost key is lost for good, and a thief could lock you out.",s=ze("link",()=>this.open(),e?"Save your \
recovery phrase":"Add a recovery phrase");return e&&!t?[]:[Es(n," ",s)]}open(){let e=lf();e?this.showWords(e):tr().certificate?this.replace():this.add()}add(){rr("Add a recovery phrase",["Twelve words\
 will bring you back to your groups on any device, and shut a stolen one out."],"Make the phrase",async()=>{await this.account.addPhrase().finally(()=>this.remind()),this.open()})}showWords(e){let t=N(
"ol","",...e.split(" ").map(s=>N("li","",s)));t.translate=!1;let n=`Write these words down in their order, with ${this.host}. Whoever has them is you.`;rr("Your recovery phrase",[n,t],"I have written \
them down",async()=>this.confirm())}confirm(){let t=["Type the words from your copy. This browser then forgets them.",ze("link",()=>this.open(),"Show the words again")];this.show("Check your copy",t,"\
Check",async n=>{await this.account.confirmSaved(n)})}replace(){let e="If a device of yours is lost or stolen, this shuts every other device out of your groups, and ends your invites.",t=ze("link",()=>this.
restore(),"Replaced it on another device? Restore this one"),[{unfinished:n,gone:s=[]},o]=[mr(),sx(!1)],i=n?.isInDoubt?[Fr("This page lists all my groups",o)]:[],a=[...n?.groups??[],...s].map(f=>({...f,
box:sx(s.includes(f))})),c=a.map(({name:f,box:u})=>N("label","",N("span","",de(f)," is gone for good"),u)),l=()=>a.filter(({box:f})=>f.checked).map(({id:f})=>f);this.show("Replace your key",[e,t,...i,
...c],"Replace my key",f=>this.account.replaceKey(f,o.checked,l()).finally(()=>this.account.isReplacing&&location.reload()))}restore(){let e=`If ${this.host} is your home, the phrase brings back your \
key and your groups.`;this.show("Restore from your phrase",[e],"Restore",async t=>{await this.account.restore(t),location.reload()})}show(e,t,n,s){let o={rows:3,required:!0,spellcheck:!1,autocomplete:"\
off",autocapitalize:"off"},i=Object.assign(N("textarea",""),o);rr(e,[...t,Fr("Recovery phrase",i)],n,()=>s(i.value).finally(()=>this.remind()))}};function vh(r,e,t){let[n,s]=[tr().public,xo()||"You"],o=N("strong","",de(s));o.dataset.key=n;let i=N("small","",an(n)," on ",de(r.name));re("me").replaceChildren(Zl(n,s),N("span","",o,i)),re("me").hidden=
!1,re("me").onclick=()=>{if(!t)return e.open();let a=yo(Object.assign(N("input",""),{value:o.textContent})),c=[Fr("Your name in this group",a),ze("link",()=>e.open(),"Your key")];rr("Your account",c,"\
Save",async()=>{a.value.trim()!==o.textContent&&await t.setName(a.value.trim()),qi(a.value.trim()),o.replaceChildren(de(a.value.trim()))})}}var ox={mode:"Messages",screen:bh,newestFirst:!0},qr=new tf;async function tS(){let r=await fetch("v1/server").catch(()=>null);if(r?.status===404)throw new Error("this copy of the page names no home: \
it lacks the file v1/server");let e=r?.ok&&await r.json().catch(()=>null);if(!e)throw new te([]);return{...e,web:e.web??new URL(".",location.href).href}}async function ax(r,e,t,n){let s=r.client(xo()),
o=await Dr.open(s,t,n),{group:i}=o;i.clearCursors(),qr.set("invite","passed",an(t),n?" from your invite":" from your last visit");let a=async()=>(qr.set("chain","running","Asking your home"),await r.registerUnlessSilent(
s).catch(async l=>{if(!ph(l)||!await nS(r,s))throw l}),qr.set("snapshot","running",n?"Joining":"Resuming"),(n?i.join(n,ox):i.resume(ox)).finally(()=>i.chain&&qr.showChain(i.chain,i)));try{let c=await jt(
a,l=>Xe(l instanceof Ut?l:"this group cannot be reached. The page keeps trying",...rS(i)));ln(),jy(),o.name=c.snapshot.streams[0]?.state.settings.name,xo()||qi(c.snapshot.streams[0]?.member.profile.name??
""),await o.setEnd(null),r.list(s,i).catch(()=>{}),history.replaceState(null,"",`#${t}`),re("welcome").hidden=!0,vh(r.home,e,i),await new Sf(o,s,r,qr).follow(c)}catch(c){if(r.isReplacing)return;if(c instanceof
Fe&&await o.save(),n||!(c instanceof W&&c.refusal==="NoAccess"))throw c;if(o.end==="banned")throw new W("Banned");let[l,f]=[new bo(i,()=>o.save()),mf(i.chain)];throw l.hasJoin&&f?new Af(l,f):(await o.
setEnd("out"),c)}}var Af=class extends W{constructor(t,n){super("NoAccess");this.lost=t;this.copied=n}lost;copied;show(){this.lost.draw(),Xe("you are not a member here",` ${gf(this.copied)}`),re("grou\
ps").before(this.lost.root)}};function rS({outbox:r}){let e=r.items().flatMap(({status:t,content:n})=>t==="Waiting"&&n?[n]:[]);return e.length>0?[" Waiting to be sent: ",...gh(e)]:[]}function nS(r,e){
let t=Object.assign(N("input",""),{required:!0,autocomplete:"off",autocapitalize:"off",spellcheck:!1}),n=N("div","",de(r.home.name)," takes new users only with a token from its operator.");return rr("\
You need a token",[n,Fr("Registration token",t)],"Register",()=>r.register(e,t.value.trim()))}function cx(r){qr.failRunning(),re("hall").hidden||qr.set("tail","failed","Stopped"),Xe(r)}function ix(r,e,t){
let n=re("invite"),s=yo(re("name")),o=re("join-button");re("welcome").hidden=!1,s.value=xo();let i=Fn().filter(({end:l})=>!l);new vo(r.client(),r.home.web,re("groups")).start(),i.length>0&&(re("greeti\
ng").textContent="Welcome back"),re("join").addEventListener("submit",async l=>{l.preventDefault(),ln(),o.disabled=!0;try{let f=Sn(n.value);qi(s.value.trim()),await ax(r,e,f.group,f)}catch(f){re("invi\
te-field").hidden=!1,cx(f)}o.disabled=!1});let a=()=>{s.disabled=i.some(({id:l})=>l===sS(n.value)),re("name-field").hidden=s.disabled};if(n.addEventListener("input",a),!t)return;if(/^[0-9a-f]{64}$/.test(
t))throw new Error("this browser does not know that group. Restore from your phrase, or join by an invite");qr.set("invite","running");let c=Sn(t);qr.set("invite","passed",an(c.group)," from your invi\
te"),n.value=t,a(),re("invite-field").hidden=!0,re("greeting").textContent=s.disabled?"You are in this group already":"You are invited",(s.disabled?o:s).focus()}function sS(r){try{return Sn(r).group}catch{
return null}}function oS(){return location.hash.slice(1).replace(/%([0-9a-f]{2})/gi,(r,e)=>String.fromCharCode(Number.parseInt(e,16)))}async function iS(){if(top!==self)throw new Error("this page does\
 not run inside another");addEventListener("hashchange",()=>location.reload()),addEventListener("unhandledrejection",({reason:n})=>Xe(n)),Ry(),await Dy(),await $y(),Gy();let r=new cf(await jt(tS,()=>Xe(
"this site cannot be reached. The page keeps trying")));ln();let[e,t]=[new Ef(r),oS()];if(vh(r.home,e),!Dn(t))return ix(r,e,t);try{await ax(r,e,t,null)}catch(n){if(!(n instanceof W&&re("hall").hidden))
throw n;qr.set("snapshot","waiting","Refused"),n instanceof Af?n.show():Xe(n),ix(r,e,"")}}iS().catch(cx);
/*! Bundled license information:

@noble/ciphers/utils.js:
  (*! noble-ciphers - MIT License (c) 2023 Paul Miller (paulmillr.com) *)

@noble/curves/utils.js:
@noble/curves/abstract/modular.js:
@noble/curves/abstract/curve.js:
@noble/curves/abstract/edwards.js:
@noble/curves/abstract/montgomery.js:
@noble/curves/ed25519.js:
  (*! noble-curves - MIT License (c) 2022 Paul Miller (paulmillr.com) *)

@scure/bip39/index.js:
  (*! scure-bip39 - MIT License (c) 2022 Patricio Palladino, Paul Miller (paulmillr.com) *)

@scure/base/index.js:
  (*! scure-base - MIT License (c) 2022 Paul Miller (paulmillr.com) *)
*/
