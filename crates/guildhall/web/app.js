var P0=r=>r/2**32|0,U0=r=>r>>>0;function Lu(r,e,t,n){let s=P0(t),o=U0(t);r.setUint32(e,n?o:s,n),r.setUint32(e+4,n?s:o,n)}function Uo(r){return r instanceof Uint8Array||ArrayBuffer.isView(r)&&r.constructor.name==="Uint8Array"&&"BYTES_PER_ELEMENT"in r&&r.BYTES_PER_ELEMENT===1}var Do=r=>r?`"${r}" `:"";function vr(r,e=""){if(typeof r!="number")throw new TypeError(Do(e)+"expected number, got "+typeof r);if(!Number.isSafeInteger(r)||r<0)throw new RangeError(Do(e)+"expected integer >= 0, got "+r);return r}function Cu(r,e=""){if(typeof r!="boolean")throw new TypeError(Do(e)+"expected boolean, got type="+typeof r);return r}function Lt(r,e,t=""){if(Uo(r)&&(e===void 0||r.length===e))return r;e!==void 0&&vr(
e,"length");let n=Uo(r),s=e!==void 0?` of length ${e}`:"",o=n?`length=${r.length}`:`type=${typeof r}`,i=Do(t)+"expected Uint8Array"+s+", got "+o;throw n?new RangeError(i):new TypeError(i)}function $c(r,e=!0){if(e!==!0&&e!==!1)throw new TypeError('"checkFinished" expected boolean, got type='+typeof e);if(r.destroyed)throw new Error("hash was destroyed");if(e&&r.finished)throw new Error(
"digest() was already called")}function Nu(r,e){Lt(r,void 0,"output");let t=e.outputLen;if(!(r.length>=t))throw new RangeError('"output" expected length >= '+t)}function Fo(...r){for(let e=0;e<r.length;e++)r[e].fill(0)}function Kc(r){return new DataView(r.buffer,r.byteOffset,r.byteLength)}var Hu=typeof Uint8Array.from([]).toHex=="function"&&typeof Uint8Array.fromHex=="function",D0=Array.from({length:256},(r,e)=>e.toString(16).padStart(2,"0"));function ze(r){if(Lt(r),Hu)return r.toHex();
let e=[],t="";for(let n of r)e.push(D0[n]),e.length===4096&&(t+=e.join(""),e.length=0);return t+e.join("")}function Bu(r){return r>=48&&r<=57?r-48:r>=65&&r<=70?r-55:r>=97&&r<=102?r-87:void 0}function Fe(r){
if(typeof r!="string")throw new TypeError("hex string expected, got "+typeof r);if(Hu)try{return Uint8Array.fromHex(r)}catch(s){throw s instanceof SyntaxError?new RangeError(s.message):s}let e=r.length,
t=e/2;if(e%2)throw new RangeError("hex string expected, got unpadded hex of length "+e);let n=new Uint8Array(t);for(let s=0,o=0;s<t;s++,o+=2){let i=Bu(r.charCodeAt(o)),a=Bu(r.charCodeAt(o+1));if(i===void 0||
a===void 0){let c=r[o]+r[o+1];throw new RangeError('hex string expected, got non-hex character "'+c+'" at index '+o)}n[s]=i*16+a}return n}function Rt(...r){let e=0;for(let n=0;n<r.length;n++){let s=r[n];Lt(s),e+=s.length}let t=new Uint8Array(e);for(let n=0,s=0;n<r.length;n++){let o=r[n];t.set(o,s),s+=o.length}return t}function Wc(r,e,t,n=!1){let s=Uint8Array.prototype,o=Object.getPrototypeOf,i=ArrayBuffer.isView,a=Object.prototype.hasOwnProperty,c=Object.getOwnPropertyDescriptor(o(s),Symbol.toStringTag).get;return Object.
freeze(Object.assign((l,u)=>n&&u!==void 0||!i(l)||o(l)!==s||c.call(l)!=="Uint8Array"||a.call(l,"length")||a.call(l,"buffer")||a.call(l,"byteOffset")||a.call(l,"byteLength")||l.length>e?r(l,u):t(l,l.length),
r))}function F0(r,e,t){let n=e(void 0);return r.outputLen=n.outputLen,r.blockLen=n.blockLen,r.canXOF=n.canXOF,r.create=s=>e(s),t&&Object.assign(r,t),Object.freeze(r)}function zc(r,e){return F0((n,s)=>{
let o=r(s);try{return o.update(n).digest()}catch(i){throw o.destroy(),i}},r,e)}function Wn(r=32){vr(r,"bytesLength");let e=typeof globalThis=="object"?globalThis.crypto:null;if(typeof e?.getRandomValues!="function")throw new Error("crypto.getRandomValues must be defined");if(r>65536)
throw new RangeError(`"bytesLength" expected <= 65536, got ${r}`);return e.getRandomValues(new Uint8Array(r))}var Vc=r=>({oid:Uint8Array.from([6,9,96,134,72,1,101,3,4,2,r])});var _s=class{blockLen;outputLen;canXOF=!1;padOffset;isLE;buffer;view;finished=!1;length=0;pos=0;destroyed=!1;constructor(e,t,n,s){vr(e,"blockLen"),vr(t,"outputLen"),vr(n,"padOffset"),Cu(s,"isLE"),this.
blockLen=e,this.outputLen=t,this.padOffset=n,this.isLE=s,this.buffer=new Uint8Array(e),this.view=Kc(this.buffer)}update(e){$c(this),Lt(e);let{view:t,buffer:n,blockLen:s}=this,o=e.length,i=!1;for(let a=0;a<
o;){let c=Math.min(s-this.pos,o-a);if(c===s){if(o-a<2*s&&e.byteLength-a>=s){n.set(o===s?e:e.subarray(a,a+s)),this.process(t,0),n.fill(0),a+=s,i=!0;continue}let f=Kc(e);for(;s<=o-a;a+=s)this.process(f,
a);i=!0;continue}n.set(a===0&&c===o?e:e.subarray(a,a+c),this.pos),this.pos+=c,a+=c,this.pos===s&&(this.process(t,0),this.pos=0,i=!0)}return this.length+=e.length,i&&this.roundClean(),this}digestInto(e){
$c(this),Nu(e,this),this.finished=!0;let{buffer:t,view:n,blockLen:s,isLE:o}=this,{pos:i}=this;t[i++]=128,t.fill(0,i),this.padOffset>s-i&&(this.process(n,0),t.fill(0)),Lu(n,s-8,this.length*8,o),this.process(
n,0),this.roundClean();let a=this.outputLen,c=a/4,f=this.get();if(a%4||c>f.length)throw new Error("invalid outputLen");for(let l=0,u=0;l<c;l++,u+=4){let h=f[l];o?(e[u]=h,e[u+1]=h>>>8,e[u+2]=h>>>16,e[u+
3]=h>>>24):(e[u]=h>>>24,e[u+1]=h>>>16,e[u+2]=h>>>8,e[u+3]=h)}}digest(){let{buffer:e,outputLen:t}=this;this.digestInto(e);let n=e.slice(0,t);return this.destroy(),n}_cloneIntoMeta(e){let{buffer:t,length:n,
finished:s,destroyed:o,pos:i}=this;return e.destroyed=o,e.finished=s,e.length=n,e.pos=i,i&&e.buffer.set(t),e}clone(){return this._cloneInto()}};function Gc(r,e,t){let n=0;for(let s=2,o=0;o<r.length;s++){
let i=2;for(;s%i;)i++;if(i===s){let a=e(s)%1*4294967296|0;r[o++]=a,n=(n<<5)-n+a|0}}if(n!==t)throw new Error("invalid SHA2 constants");return r}var Xc=Gc(new Uint32Array(8),Math.sqrt,-1516613119);var Yc=Uint32Array.from([1779033703,4089235720,3144134277,2227873595,1013904242,4271175723,2773480762,1595750129,1359893119,2917565137,2600822924,725511199,528734635,4215389547,1541459225,327033209]);var Pu=Gc(new Int32Array(64),Math.cbrt,-366505483),jo=new Int32Array(new ArrayBuffer(64)),Zc=!1;function Fu(r,e,t){r[e]=t>>>24,r[e+1]=t>>>16,r[e+2]=t>>>8,r[e+3]=t}var j0=new Int32Array(8);function ju(r,e){
let t=r[0],n=r[1],s=r[2],o=r[3],i=r[4],a=r[5],c=r[6],f=r[7],l=0,u=0;for(let h=0;h<64;h+=2){let d=h&15,m=e[d];if(h>=16){let w=e[d+1&15],y=e[d+14&15];m=(m+((w>>>7|w<<25)^(w>>>18|w<<14)^w>>>3)|0)+(e[d+9&
15]+((y>>>17|y<<15)^(y>>>19|y<<13)^y>>>10)|0)|0,e[d]=m}l=((f+Pu[h]|0)+m|0)+(c^i&(a^c))|0,l=l+((i>>>6|i<<26)^(i>>>11|i<<21)^(i>>>25|i<<7))|0,u=((t>>>2|t<<30)^(t>>>13|t<<19)^(t>>>22|t<<10))+(t&n^s&(t^n))|
0,f=c,c=a,a=i,i=o+l|0,o=s,s=n,n=t,t=l+u|0;let g=h+1&15,p=e[g];if(h>=16){let w=e[g+1&15],y=e[g+14&15];p=(p+((w>>>7|w<<25)^(w>>>18|w<<14)^w>>>3)|0)+(e[g+9&15]+((y>>>17|y<<15)^(y>>>19|y<<13)^y>>>10)|0)|0,
e[g]=p}l=((f+Pu[h+1]|0)+p|0)+(c^i&(a^c))|0,l=l+((i>>>6|i<<26)^(i>>>11|i<<21)^(i>>>25|i<<7))|0,u=((t>>>2|t<<30)^(t>>>13|t<<19)^(t>>>22|t<<10))+(t&n^s&(t^n))|0,f=c,c=a,a=i,i=o+l|0,o=s,s=n,n=t,t=l+u|0}r[0]=
t+r[0]|0,r[1]=n+r[1]|0,r[2]=s+r[2]|0,r[3]=o+r[3]|0,r[4]=i+r[4]|0,r[5]=a+r[5]|0,r[6]=c+r[6]|0,r[7]=f+r[7]|0}function q0(r,e,t,n,s,o){o.set(t);for(let a=0;;a+=64){let c=Math.min(64,Math.max(0,e-a)),f=0;
for(;f+4<=c;f+=4){let d=a+f;s[f>>>2]=r[d]<<24|r[d+1]<<16|r[d+2]<<8|r[d+3]}for(let d=f>>>2;d<16;d++)s[d]=0;let l=0,u=24;for(;f<c;f++,u-=8)l|=r[a+f]<<u;e>=a&&c<64&&(s[f>>>2]=l|128<<u);let h=e-a<56;if(h&&
(s[15]=e*8),ju(o,s),h)break}let i=new Uint8Array(n);for(let a=0;a<n;a+=4)Fu(i,a,o[a>>>2]);return i}function $0(r,e,t,n){let s=!Zc,o=s?jo:new Int32Array(16),i=s?j0:new Int32Array(8);s&&(Zc=!0);try{return q0(
r,e,t,n,o,i)}finally{for(let a=0;a<16;a++)o[a]=0;for(let a=0;a<8;a++)i[a]=0;s&&(Zc=!1)}}function K0(r,e){let t=r.outputLen;return Wc(r,119,(n,s)=>$0(n,s,e,t))}var Qc=class extends _s{S;constructor(e,t){
super(64,e,8,!1);let n=new Int32Array(8);n.set(t),this.S=n}get(){return this.S}_cloneInto(e){return(e||=new this.constructor).S.set(this.S),this._cloneIntoMeta(e)}process(e,t){for(let n=0;n<16;n++,t+=
4)jo[n]=e.getInt32(t,!1);ju(this.S,jo)}roundClean(){for(let e=0;e<16;e++)jo[e]=0}destroy(){this.destroyed=!0,this.buffer.fill(0);for(let e=0;e<8;e++)this.S[e]=0}},ef=class extends Qc{constructor(){super(
32,Xc)}};var Uu=(()=>{let r=new Uint32Array(160),e=BigInt,t=e(2),n=e(3),s=e(2**32);for(let o=2,i=0;i<160;o++){let a=2;for(;o%a;)a++;if(a<o)continue;let c=e(o)<<e(192),f=e(Math.ceil(Math.cbrt(o)*2**40))<<e(24),
l;do l=f,f=(t*l+c/(l*l))/n;while(f<l);r[i++]=Number(l/s),r[i++]=Number(l%s)}return r})(),qo=new Uint32Array(16),$o=new Uint32Array(16),W0=new Int32Array(16),Jc=!1;function qu(r,e,t){let n=r[0]|0,s=r[1]|
0,o=r[2]|0,i=r[3]|0,a=r[4]|0,c=r[5]|0,f=r[6]|0,l=r[7]|0,u=r[8]|0,h=r[9]|0,d=r[10]|0,m=r[11]|0,g=r[12]|0,p=r[13]|0,w=r[14]|0,y=r[15]|0;for(let k=0;k<80;k++){let M=k&15;if(k>=16){let O=e[M+1&15],L=t[M+1&
15],D=e[M+14&15],V=t[M+14&15],Q=O>>>1^L<<31^O>>>8^L<<24^O>>>7,se=O<<31^L>>>1^O<<24^L>>>8^O<<25^L>>>7,re=D>>>19^V<<13^D<<3^V>>>29^D>>>6,fe=D<<13^V>>>19^D>>>29^V<<3^D<<26^V>>>6,Ne=t[M+9&15]+t[M]+(se>>>0)+
(fe>>>0);e[M]=e[M+9&15]+e[M]+Q+re+(Ne/2**32|0),t[M]=Ne}let v=u>>>14^h<<18^u>>>18^h<<14^u<<23^h>>>9,F=u<<18^h>>>14^u<<14^h>>>18^u>>>9^h<<23,G=(y>>>0)+Uu[2*k+1]+t[M]+((p^h&(m^p))>>>0)+(F>>>0),z=w+Uu[2*k]+
e[M]+(g^u&(d^g))+v,W=n>>>28^s<<4^n<<30^s>>>2^n<<25^s>>>7,H=n<<4^s>>>28^n>>>2^s<<30^n>>>7^s<<25,te=n&o^a&(n^o),Y=s&i^c&(s^i);w=g,y=p,g=d,p=m,d=u,m=h;let U=(l>>>0)+G;u=f+z+(U/2**32|0)|0,h=U|0,f=a,l=c,a=
o,c=i,o=n,i=s;let X=G+(H>>>0)+(Y>>>0);n=z+W+te+(X/2**32|0)|0,s=X|0}let b=(r[1]>>>0)+(s>>>0);r[0]+=n+(b/2**32|0),r[1]=b,b=(r[3]>>>0)+(i>>>0),r[2]+=o+(b/2**32|0),r[3]=b,b=(r[5]>>>0)+(c>>>0),r[4]+=a+(b/2**
32|0),r[5]=b,b=(r[7]>>>0)+(l>>>0),r[6]+=f+(b/2**32|0),r[7]=b,b=(r[9]>>>0)+(h>>>0),r[8]+=u+(b/2**32|0),r[9]=b,b=(r[11]>>>0)+(m>>>0),r[10]+=d+(b/2**32|0),r[11]=b,b=(r[13]>>>0)+(p>>>0),r[12]+=g+(b/2**32|
0),r[13]=b,b=(r[15]>>>0)+(y>>>0),r[14]+=w+(b/2**32|0),r[15]=b}function Du(r,e,t){if(t+4<=e)return r[t]<<24|r[t+1]<<16|r[t+2]<<8|r[t+3];let n=0;for(let s=0;s<4&&t+s<=e;s++)n|=(t+s<e?r[t+s]:128)<<24-8*s;
return n}function z0(r,e,t,n,s,o,i){s.set(t);let a=e<112?128:256;for(let f=0;f<a;f+=128){for(let l=0;l<16;l++)o[l]=Du(r,e,f+l*8),i[l]=Du(r,e,f+l*8+4);f+128===a&&(i[15]=e*8),qu(s,o,i)}let c=new Uint8Array(
n);for(let f=0;f<n;f+=4)Fu(c,f,s[f>>>2]);return c}function V0(r,e,t,n){let s=!Jc,o=s?W0:new Int32Array(16),i=s?qo:new Uint32Array(16),a=s?$o:new Uint32Array(16);s&&(Jc=!0);try{return z0(r,e,t,n,o,i,a)}finally{
Fo(o,i,a),s&&(Jc=!1)}}function G0(r,e){let t=r.outputLen;return Wc(r,239,(n,s)=>V0(n,s,e,t))}var tf=class extends _s{S;constructor(e,t){super(128,e,16,!1),this.S=new Int32Array(t)}get(){return this.S}_cloneInto(e){
return(e||=new this.constructor).S.set(this.S),this._cloneIntoMeta(e)}process(e,t){for(let n=0;n<16;n++,t+=8)qo[n]=e.getUint32(t),$o[n]=e.getUint32(t+4);qu(this.S,qo,$o)}roundClean(){Fo(qo,$o)}destroy(){
this.destroyed=!0,Fo(this.buffer,this.S)}},rf=class extends tf{constructor(){super(64,Yc)}};var Ko=K0(zc(()=>new ef,Vc(1)),Xc);var nf=G0(zc(()=>new rf,Vc(3)),Yc);var _e=class extends Error{failure;name="Lie";constructor(e){super(`a server's answer failed the check "${e}"`),this.failure=e}};function x(r,e){if(!r)throw new _e(e)}var Wo=Array.from("0123456789abcdef",r=>r.charCodeAt(0)),$u=Float64Array.from({length:128},(r,e)=>Wo.includes(e)?Wo.indexOf(e):Number.NaN),X0=54e4,Bt=class{bytes;offset=0;items=0;constructor(e){this.bytes=
e}count(e){let t=this.length(e);return this.items+=t,x(this.items<=X0+this.bytes.length/32,"Malformed"),t}get left(){return this.bytes.length-this.offset}skip(e){return x(e<=this.left,"Malformed"),this.
offset+=e,this.offset-e}take(e){return this.bytes.subarray(this.skip(e),this.offset)}hex(e){let t=[];for(let n=this.skip(e);n<this.offset;n++){let s=this.bytes[n];t.push(Wo[s>>4],Wo[s&15])}return String.
fromCharCode(...t)}number(e){let t=0;for(let n=this.skip(e),s=this.offset-1;s>=n;s--)t=t*256+this.bytes[s];return t}length(e=2**31-1){let t=0;for(let n=0;n<5;n++){let s=this.number(1);if(t+=(s&127)*128**
n,s<128)return x((s>0||n===0)&&t<=e&&t<=this.left,"Malformed"),t}throw new _e("Malformed")}},Ls=class{buffer=new Uint8Array(64);size=0;grow(e){if(this.size+e>this.buffer.length){let t=new Uint8Array(2*
(this.size+e));t.set(this.buffer),this.buffer=t}return this.size+=e,this.size-e}put(e){let t=this.grow(e.length);this.buffer.set(e,t)}hex(e){for(let t=this.grow(e.length/2),n=0;n<e.length;t++,n+=2){let s=16*
$u[e.charCodeAt(n)]+$u[e.charCodeAt(n+1)];if(Number.isNaN(s))throw new RangeError("expected lower-case hexadecimal digits");this.buffer[t]=s}}number(e,t){if(!Number.isInteger(t)||t<0||t>=256**e)throw new RangeError(
`${t} does not fit in ${e} bytes`);for(let n=this.grow(e),s=t;n<this.size;n++,s>>>=8)this.buffer[n]=s}length(e){let t=e;for(;t>=128;t>>>=7)this.number(1,t&127|128);this.number(1,t)}clear(){this.size=0}finish(){
return this.buffer.subarray(0,this.size)}};function ne(r,e){let t=new Ls;return r.write(t,e),t.finish()}function je(r,e){let t=new Bt(e),n=r.read(t);return x(t.left===0,"Malformed"),n}function Ku(r,e){let t=new Bt(e),n=r.read(t),s=new Map;for(let o=-1;t.left>0;){let i=t.number(1);x(i>o,"Malformed"),s.set(i,t.take(t.length())),o=i}return{value:n,additions:s}}function Wu(r){return{read:e=>e.
number(r),write:(e,t)=>e.number(r,t)}}var ht=Wu(1),I=Wu(4),N={read:r=>BigInt(r.number(4))+(BigInt(r.number(4))<<32n),write(r,e){r.number(4,Number(e&0xffffffffn)),r.number(4,Number(e>>32n))}};function wt(...r){
return{read(e){let t=r[e.number(1)];return x(t!==void 0,"Malformed"),t},write(e,t){let n=r.indexOf(t);if(n<0)throw new RangeError(`${String(t)} is not one of ${r.join(", ")}`);e.number(1,n)}}}var Ge=wt(
!1,!0),Qe={read:r=>new Uint8Array(r.take(r.length())),write(r,e){r.length(e.length),r.put(e)}},Y0=new TextDecoder("utf-8",{fatal:!0,ignoreBOM:!0}),Z0=new TextEncoder;function or(r){return Z0.encode(r)}
var we={read(r){try{return Y0.decode(r.take(r.length()))}catch{throw new _e("Malformed")}},write:(r,e)=>Qe.write(r,or(e))};function Fr(r){return{read:e=>e.hex(r),write(e,t){if(t.length!==2*r)throw new RangeError(
`expected ${2*r} hexadecimal digits`);e.hex(t)}}}function P(r){return{read:e=>Ge.read(e)?r.read(e):null,write(e,t){Ge.write(e,t!==null),t!==null&&r.write(e,t)}}}function T(r,e){return{read(t){let n=[];
for(let s=t.count(e);s>0;s--)n.push(r.read(t));return n},write(t,n){t.length(n.length);for(let s of n)r.write(t,s)}}}function ye(r,e){return{read:t=>[r.read(t),e.read(t)],write(t,n){r.write(t,n[0]),e.
write(t,n[1])}}}function zu(r,e){let t=T(ye(we,r),e),n=([s])=>ze(ne(we,s));return{read(s){let o=t.read(s),i=o.map(n);return x(i.every((a,c)=>(i[c-1]??"")<a),"Malformed"),new Map(o)},write:(s,o)=>t.write(
s,[...o].sort((i,a)=>n(i)<n(a)?-1:1))}}function R(r){let e=Object.entries(r).map(([t,n])=>({name:t,field:n}));return{read(t){let n={};for(let{name:s,field:o}of e)n[s]=o.read(t);return n},write(t,n){for(let{
name:s,field:o}of e)o.write(t,n[s])}}}function zo(r,e){return{read:t=>({...r.read(t),...e.read(t)}),write(t,n){r.write(t,n),e.write(t,n)}}}function Vo(r,e){let[t,n]=[wt(0,1,2),P(r)];return{read(s){let o=t.
read(s);return o===2?[n.read(s),e.read(s)]:[o===1?r.read(s):null,void 0]},write(s,[o,i]){i!==void 0&&t.write(s,2),n.write(s,o),i!==void 0&&e.write(s,i)}}}function Go(r,e,t){return{read:n=>e(r.read(n)),
write:(n,s)=>r.write(n,t(s))}}var hn={value:wt()};function me(r){let e=Object.entries(r).map(([n,s])=>({kind:n,body:R(s)})),t=wt(...e);return{read(n){let{kind:s,body:o}=t.read(n);return{kind:s,...o.read(
n)}},write(n,s){let o=e.find(({kind:i})=>i===s.kind);if(!o)throw new RangeError(`unknown kind ${String(s.kind)}`);t.write(n,o),o.body.write(n,s)}}}var zn=3,jr=1,Vu=2,at=3,ir=1,Bs=4,S=Fr(32),_=Fr(32),qe=Fr(64),et=Fr(16),Re="00".repeat(32);function ae(r){return R({value:r,signature:qe})}var sf=wt("Member","Moderator","Owner"),Cs=wt("SinceJoin","Fu\
ll"),Yo=R({name:we,home:P(_)}),of=me({Salt:{value:et},Hash:{value:S}}),Xo=R({position:N,cover:of}),af=Fr(16),J0=me({Homeless:{},Home:{home:_},Demoted:{home:P(_),demoted:N},Named:{home:P(_),demoted:P(N),
naming:Xo},Keyed:{home:P(_),demoted:P(N),naming:P(Xo),recovery:af,number:I}}),qr=Go(R({role:sf,joined:N,joined_at:I,floor:N,name:we,end:J0}),({name:r,end:e,...t})=>{let{home:n,demoted:s,naming:o}={home:null,
demoted:null,naming:null,...e},i=e.kind==="Keyed"?{recovery:e.recovery,number:e.number}:{recovery:null,number:0};return{...t,profile:{name:r,home:n},demoted:s,naming:o,keys:i}},({profile:{name:r,home:e},
demoted:t,naming:n,keys:{recovery:s,number:o},...i})=>s?{...i,name:r,end:{kind:"Keyed",home:e,demoted:t,naming:n,recovery:s,number:o}}:{...i,name:r,end:n?{kind:"Named",home:e,demoted:t,naming:n}:t===null?
e===null?{kind:"Homeless"}:{kind:"Home",home:e}:{kind:"Demoted",home:e,demoted:t}}),Gu=R({expires:I,uses:P(I)}),Q0=R({maker:_,position:N,use:me({Link:{},Offer:{},Gated:{gate:R({is_paused:Ge,per_minute:P(
I)})}})}),Zo=Go(R({expires:I,end:Vo(I,Q0)}),({expires:r,end:[e,t]})=>({expires:r,uses:e,origin:t?{maker:t.maker,position:t.position,is_offer:t.use.kind==="Offer"}:null,gate:t?.use.kind==="Gated"?t.use.
gate:{is_paused:!1,per_minute:null}}),({expires:r,uses:e,origin:t,gate:n})=>{let s={kind:t?.is_offer?"Offer":"Link"},o=n.is_paused||n.per_minute!==null?{kind:"Gated",gate:n}:s;return{expires:r,end:[e,
t?{...t,use:o}:void 0]}}),cf=R({user:_,time:I}),eg=R({read_only:Ge,slow_s:I,no_circles:Ge,guarded:Ge,heir:P(_),closed:Ge}),ff={read_only:!1,slow_s:0,no_circles:!1,guarded:!1,heir:null,closed:!1},Jo=Go(
R({name:we,topic:we,full_since:P(N),retention_s:P(I),keys_open:Ge,keys:zu(Qe,128),end:Vo(N,Vo(cf,R({losses:T(N,1024),namings:ye(P(Xo),P(Xo)),rules:eg})))}),({end:[r,e],...t})=>({...t,seal:r,format:e===
void 0?jr:e[1]===void 0?Vu:at,closed:e?.[0]??null,losses:e?.[1]?.losses??[],namings:e?.[1]?.namings??[null,null],rules:e?.[1]?.rules??ff}),({seal:r,format:e,closed:t,losses:n,namings:s,rules:o,...i})=>{
let a=[t,e>Vu?{losses:n,namings:s,rules:o}:void 0];return{...i,end:[r,e>jr?a:void 0]}}),dn=R({settings:S,roster:S,members:N,bans:S,invites:S}),Ns=me({Settings:{value:S},Roster:{root:S,members:N},Bans:{
value:S},Invites:{value:S}});function Hs(r){return me({Empty:{},Leaf:{key:_,value:r},Branch:{},Pruned:{value:S}})}var Vn=R({version:ht,owner:_,server:_,salt:et}),Gn=R({version:ht,group:S,previous:S,tenure:I,server:_}),Qo=R({order:ae(Gn),key:_}),Xn=R({version:ht,group:S,previous:S,owner:_}),tg=R({shared:I,records:Qe,
owner:_,owner_key:_,has_standing_order:Ge}),Ps=R({version:ht,group:S,after:S,server:_,overrules:P(tg)}),lf=R({version:ht,group:S,previous:S,tenure:I,server:_,key:_,number:I,copied:I,order:P(ae(Ps)),entrustment:P(
qe)}),rg=me({StandingOrder:{value:Ge},Standby:{value:P(_)},OwnerKey:{value:_}}),$r=R({version:ht,group:S,previous:S,change:rg}),gt=me({Genesis:{charter:ae(Vn),key:_,signature:qe},Handoff:{succession:ae(
Qo),release:qe},Owner:{change:ae(Xn),witness:qe},Loss:{value:lf,signature:qe},Amendment:{amendment:ae($r),consent:P(qe),witness:qe}}),Ve=R({server:_,addresses:T(we,8)}),ei=R({hint:Ve,serial:N,name:we,
web:P(we)}),Xu=me({Card:{value:ae(ei)},Hint:{value:Ve}}),Kt=R({skipped:I,records:T(gt),card:P(ae(ei))});var Ct=R({recovery:_,appointment:qe,number:I,key:_,signature:qe}),Yu=me({First:{},Appointing:{value:af},Certified:{value:Ct}}),uf=me({First:{value:S},Group:{id:S,hints:T(Ve)},Handle:{value:we}}),hf=R(
{number:P(I),bytes:Qe}),df=R({version:N,bytes:Qe}),pf=R({user:_,certificate:Ct,notes:T(hf),groups:T(S),markers:P(df)}),ti=R({home:_,vault:pf}),ri=R({home:_,recovery:_}),ni=R({user:_,home:_,handle:we});var ng=me({ReadOnly:{value:Ge},SlowS:{value:I},NoCircles:{value:Ge},Guarded:{value:Ge},Heir:{value:P(_)},Closed:{value:Ge}}),sg=me({Name:{value:we},Topic:{value:we},History:{value:Cs},RetentionS:{value:P(
I)},KeysOpen:{value:Ge},Key:{name:we,value:P(Qe)},Rule:{value:ng}}),si=me({Message:{content_type:we,body:Qe},Create:{name:we,history:Cs,profile:Yo},Join:{invite:_,proof:qe,profile:Yo},Add:{user:_},Leave:{},
Kick:{user:_},Ban:{user:_},Unban:{user:_},SetRole:{user:_,role:sf},SetProfile:{value:Yo},Set:{value:sg},Invite:{key:_,terms:Gu},Revoke:{key:_},Retract:{position:N,salt_hash:S},Purge:{ranges:T(R({start:N,
end:N}))},PassOwnership:{user:_,record:P(ae(Xn))},Removal:{user:_},Expire:{before:N,retention_s:I},Seal:{position:N,previous:S,server:_},HandoffAborted:{server:_},Upgrade:{},Offer:{user:_},Accept:{},Decline:{},
Close:{value:cf},Home:{home:_,contacts:T(Xu,4)},SetName:{value:we},SetHome:{value:P(_)},Loss:{tenure:I,first_lost:N,owner:P(R({user:_,is_admitted:Ge}))},Certify:{user:_,certificate:Ct},PauseInvite:{key:_,
is_paused:Ge},RateInvite:{key:_,per_minute:P(I)},Standby:{value:P(Ve)}}),Zu=R({turn:P(I),covers:T(P(of),2),signer:Yu}),Us={turn:null,covers:[],signer:{kind:"First"}},Ju=R({version:ht,author:_,salt:et,
deadline:I,content:si}),mf={read(r){let e=Ju.read(r);return{...e,annex:e.version<at?Us:Zu.read(r)}},write(r,e){Ju.write(r,e),e.version>=at&&Zu.write(r,e.annex)}},pn=zo(mf,R({signature:qe})),dt=R({stream:S,
entry:pn}),og=wt("Message","Purge","State","Seal"),Qu=me({Full:{time:I,entry:pn,changes:T(Ns)},Withheld:{time:I,author:S,entry:S,purge:N},Stripped:{time:I,entry:pn,changes:T(Ns),purge:N}}),kr=R({stream:S,
position:N,previous:S,tree:S,tenure:I,time:I,class:og,messages:N,state:S,author:S,entry:S}),Kr=R({stream:S,position:N,id:S}),eh=R({position:N,previous:S,peaks:T(S),roots:dn,messages:N,tenure:I,time:I});var ii=wt("NoAccess","InviteInvalid","Banned","AlreadyMember","NotAllowed","NoSuchTarget","TooLarge","Misplaced","OwnerMustStay","DeadlinePassed","DeadlineTooFar","BadSignature","WrongHome","StaleChai\
n","HandoffUnderWay","NotMember","Unsettled","WrongTurn","WrongKey","ReadOnly","SlowMode","NoCircles","Guarded","InvitePaused","InviteBusy","GroupClosed"),ig={read(r){let e=ii.read(r);return e==="Wron\
gTurn"||e==="WrongKey"||e==="SlowMode"||e==="InviteBusy"?{kind:e,value:I.read(r)}:e},write(r,e){ii.write(r,Wr(e)),typeof e!="string"&&I.write(r,e.value)}};function Wr(r){return typeof r=="string"?r:r.
kind}function ai(r){return wf(r,"WrongTurn")}function wf(r,e){let t=r?.kind==="Refused"&&r.value;return typeof t=="object"&&t.kind===e?t.value:null}var ag=R({circle:S,name:we,maker:_,expires:I}),cg=me(
{SourceUnconfirmed:{},TargetUnconfirmed:{},TargetAhead:{value:I},TargetBehind:{value:I}}),fg=me({Declined:{},Stalled:{},CopyFailed:{},Incompatible:{value:ht},NoRoom:{},Clocks:{value:cg}}),yf=me({Committed:{
value:kr},Joined:{},Refused:{value:ig},Handoff:{value:fg},Pages:{value:S},Offers:{value:T(ag,256)},Homes:{homes:T(Ve,3),last:S},Attempt:{value:N},Seal:{value:P(pn)},Among:{index:I,siblings:T(S,11)},Returns:{
value:T(ye(S,N),2048)},Own:{value:T(ye(N,S),1024)}}),ar=R({group:S,tenure:I,time:I,request:P(S),heads:T(Kr,2048),verdicts:T(yf,258)}),gf=R({opening:eh,slots:Qe,closing:T(S)}),xf=R({positions:R({start:N,
end:N}),subtrees:T(S,106),last:me({Id:{value:S},Header:{value:kr}}),changes:T(Ns,4)}),lg=R({span:gf,skips:Qe,purges:T(gf)}),mn=2048,oi=524288,ug=R({head:P(R({header:kr,peaks:T(S),roots:dn})),settings:Jo,
membership:T(Hs(qr),oi),seal:P(gf),known:P(R({header:kr,peaks:T(S),closing:T(S)})),page:P(lg),warrants:T(pn)}),hg=me({Roster:{value:T(Hs(qr),oi)},Bans:{value:T(Hs(N),oi)},Invites:{value:T(Hs(Zo),oi)}}),
dg=me({Slots:{value:Qe},Skip:{value:xf}}),pg=R({what:wt("Group","DeletedGroup","User"),reason:we}),mg=me({Bytes:{retry_after_s:I},Length:{bytes_max:I},Circles:{most:I},Registrations:{retry_after_s:I}}),
gg=me({Busy:{retry_after_ms:I},Unavailable:{},UnknownGroup:{},NotRegistered:{},HandleTaken:{},NotAllowed:{},BadRequest:{value:we},Stopped:{},Full:{},Blocked:{value:pg},OverQuota:{value:mg},BadToken:{}}),
ci=R({server:_,nonce:et}),wg=me({Waiting:{},Idle:{},UpstreamDown:{},Check:{value:ci},CutOff:{}}),fi=R({salt:et,bytes:Qe}),Er=ae(ar),th=me({Chain:{value:Kt},Verdicts:{value:Er},Snapshot:{statement:Er,streams:T(
ug,mn)},Listing:{statement:Er,header:kr,roots:dn,through:S,rows:hg},Tail:{statement:Er,steps:T(dg,16384),warrants:T(pn)},Renew:{},Done:{},Problem:{value:gg},Status:{value:wg},Offers:{},Attested:{value:ae(
ci)},Parcel:{value:fi},Vouch:hn,Branches:hn,Vault:{value:pf},Lag:{value:P(I)},Markers:{value:df}}),yg=R({header:kr,peaks:T(S),start:N,before:T(S),ids:T(S,4096),closing:T(S)}),zr=me({Fork:{group:S,records:T(
gt),first:Er,second:Er},BeyondSeal:{group:S,records:T(gt),statement:Er,seal:dt},Branches:{group:S,records:T(gt),first:gt,second:gt},OtherPast:{group:S,records:T(gt),first:Er,second:Er,past:yg}});var li=R({user:_,home:_,group:S,known:I,tenure:I,last:P(S),hints:T(Ve),certificate:P(Ct)}),ui=R({user:_,home:_,handle:we,certificate:P(Ct)}),di=R({group:S,tenure:I,record:P(S),nonce:et,entries:T(dt),home:P(
Ve),sealed:P(R({from:_,parcel:fi}))}),xg=me({From:{start:N,count:I},Before:{end:N,count:I},MessagesFrom:{start:N,end:N,count:I},MessagesBefore:{start:N,end:N,count:I}}),bf=R({stream:S,known:P(N),window:xg}),
bg=wt("Full","Messages","Heads"),vg=wt("Roster","Bans","Invites"),kg=me({Open:{joins:T(dt),wants:T(bf),tail:P(bg),home:P(Ve)},Read:{value:bf},List:{stream:S,map:vg,from:S,rows:I},HandOff:{order:ae(Gn),
target:Ve,attempt:P(N)},Heads:{},Offers:{after:S},Homes:{},Seal:{stream:S,tenure:I},Own:{stream:S,from:N},Members:{want:bf,users:T(_)}}),pi=R({group:S,tenure:I,record:P(S),user:_,via:P(_),nonce:et,expires:I,
operation:kg,certificate:P(Ct)}),Eg=me({Submit:{value:di},Ask:{ask:ae(pi),secret:et}}),hi=R({server:_,group:S,chain:Kt}),Sg=R({heads:T(Kr),homes:T(Ve),statements:T(ae(ar))}),vf=R({server:_,group:S,records:T(
gt),attempt:N,terms:P(Sg)}),kf=R({server:_,group:S,tenure:I,parcel:P(fi)}),rh=R({certificate:Ct,signature:qe}),nh=me({Chain:{group:S,known:I,last:P(S)},Lookup:{value:ae(li)},Submit:{value:di},Ask:{value:ae(
pi)},Register:{value:ae(ui)},Found:{value:ae(Vn)},Witness:{group:S,chain:Kt,statement:P(ae(ar))},ViaHome:{lookup:ae(li),request:Eg,time_left_ms:I,chain:P(Kt)},Attest:{value:et},Reached:{value:ae(ci)},
Endorse:{value:ae(hi)},Mandate:{value:ae(vf)},Deliver:{value:ae(kf)},Tell:hn,Vouch:hn,Declare:hn,Reopen:{chain:Kt,order:ae(Ps),cosignature:P(rh)},Amend:{value:ae($r)},Certify:{group:S,tenure:I,user:_,
certificate:Ct},Deposit:{value:ae(ti)},Recall:{value:ae(ri)},Unregister:{value:ae(ni)},Appoint:{amendment:ae($r),hint:Ve},Lag:{word:ae(hi),cosignature:P(rh)},RegisterWithToken:{registration:ae(ui),token:we}});var mi=1,gi=16,sh=R({witness:_,time:I,root:S}),Ag=R({witness:_,time:I,record:S,path:T(S,14),signature:qe}),oh=R({witnesses:T(_,gi),held:P(ye(I,N))}),ih=R({vouches:T(Ag,gi),chain:P(Kt)});var Yn=globalThis.process?.getBuiltinModule?.("node:crypto");var Ds=new Ls;function ee(r,e){return t=>(Ds.clear(),Ds.number(1,r),e.write(Ds,t),Yn?.hash?.("sha256",Ds.finish())??ze(Ko(Ds.finish())))}var Fs=ye(S,S),E={entry:ee(1,zo(R({group:S,stream:S}),mf)),signedEntry:ee(
2,ye(S,qe)),salt:ee(3,et),author:ee(4,Fs),commit:ee(5,kr),treeNode:ee(6,Fs),treeRoot:ee(7,Fs),mapPath:ee(8,_),mapLeaf:r=>ee(9,ye(_,r)),mapBranch:ee(10,Fs),settings:ee(11,Jo),state:ee(12,dn),circle:ee(
13,S),admission:ee(14,R({group:S,stream:S,user:_})),record:ee(15,gt),charter:ee(16,Vn),founding:ee(17,ye(ae(Vn),_)),order:ee(18,Gn),succession:ee(19,Qo),release:ee(20,ae(Qo)),ownerChange:ee(21,Xn),card:ee(
22,ei),statement:Og,flatStatement:ee(23,ar),ask:ee(24,pi),submit:ee(25,di),parcelKey:ee(31,R({use:we,shared:S,receiver:_,salt:et})),lookup:ee(26,li),registration:ee(27,ui),link:ee(28,Qe),witness:ee(30,
ae(Xn)),nonce:ee(32,et),pages:ee(33,T(P(R({start:N,count:N,withheld:T(ye(N,N)),skipped:T(ye(N,N))})))),endorsement:ee(35,hi),mandate:ee(36,vf),delivery:ee(37,kf),head:ee(80,Kr),heads:ee(81,R({group:S,
tenure:I,time:I,request:P(S),root:S,verdicts:T(yf)})),text:ee(82,ye(et,we)),appointment:ee(90,ye(_,_)),certificate:ee(91,R({user:_,number:I,key:_})),recoverySeed:ee(92,et),signingSeed:ee(93,ye(et,I)),
sealingKey:ee(94,S),deposit:ee(95,ti),recall:ee(96,ri),unregistration:ee(97,ni),vouch:ee(50,sh),vouchLeaf:ee(51,S),vouchNode:ee(52,Fs),lossOrder:ee(60,Ps),loss:ee(61,lf),amendment:ee(62,$r),consent:ee(
63,ae($r)),entrustment:ee(65,Gn),amendmentWitness:ee(64,ye(ae($r),P(qe)))};function Ef(r){let e=[r.map(E.head)];for(let t=e[0]??[];t.length>1;e.push(t))t=t.flatMap((n,s,o)=>s%2?[]:[E.treeNode([n,o[s+1]??
Re])]);return e}function Og(r){let{heads:e,verdicts:t}=r,[n,s]=[e[0],t.at(-1)];if(e.length>1)return E.heads({...r,root:Ef(e).at(-1)?.[0]??Re});if(!n||s?.kind!=="Among")return E.flatStatement(r);let o=(i,a,c)=>E.
treeNode(s.index>>>c&1?[a,i]:[i,a]);return E.heads({...r,root:s.siblings.reduce(o,E.head(n)),verdicts:t.slice(0,-1)})}function wi(r){return r instanceof Uint8Array||ArrayBuffer.isView(r)&&r.constructor.name==="Uint8Array"&&"BYTES_PER_ELEMENT"in r&&r.BYTES_PER_ELEMENT===1}var yi=r=>r?`"${r}" `:"";function Sf(r,e=""){if(typeof r!=
"boolean")throw new TypeError(yi(e)+"expected boolean, got type="+typeof r);return r}function xi(r,e=""){if(typeof r!="number")throw new TypeError(yi(e)+"expected number, got "+typeof r);if(!Number.isSafeInteger(
r)||r<0)throw new RangeError(yi(e)+"expected integer >= 0, got "+r);return r}function pt(r,e,t=""){if(wi(r)&&(e===void 0||r.length===e))return r;e!==void 0&&xi(e,"length");let n=wi(r),s=e!==void 0?` o\
f length ${e}`:"",o=n?`length=${r.length}`:`type=${typeof r}`,i=yi(t)+"expected Uint8Array"+s+", got "+o;throw n?new RangeError(i):new TypeError(i)}function js(r){return new Uint32Array(r.buffer,r.byteOffset,Math.floor(r.byteLength/4))}function qs(...r){for(let e=0;e<r.length;e++)r[e].fill(0)}var cr=new Uint8Array(new Uint32Array([287454020]).buffer)[0]===68;function ct(r){return r<<24&4278190080|r<<8&16711680|r>>>8&65280|r>>>24&255}function Mg(r){for(let e=0;e<r.length;e++)r[e]=ct(r[e]);return r}var $s=cr?r=>r:Mg;function Vr(r,e){return!r.byteLength||!e.byteLength?!1:r.buffer===e.buffer&&r.byteOffset<e.byteOffset+e.byteLength&&e.byteOffset<r.byteOffset+r.byteLength}function bi(r,e){if(r=pt(r),e=pt(e),r.length!==e.length)return!1;let t=0;for(let n=0;n<r.length;n++)t|=r[n]^e[n];return t===0}function Ks(r,e,t=0){for(let n=t;n<r.length;n++)if(wi(r[n]))throw new TypeError(e?"AAD expected as a single argument":"AAD not supported")}function Rg(r){if(!r)return!0;let e=new Error("cannot encrypt\
() twice with same key + nonce");throw Object.defineProperty(e,"code",{value:"ERR_CIPHER_ENCRYPT_TWICE"}),e}var vi=(r,e)=>{function t(n,...s){if(pt(n,void 0,"key"),r.nonceLength!==void 0){let u=s[0];pt(
u,r.varSizeNonce?void 0:r.nonceLength,"nonce"),s[0]=Mf(u)}let o=r.tagLength,i=r.nonceLength!==void 0?1:0;r.withAAD||Ks(s,!1,i),r.withAAD&&s[i]!==void 0&&pt(s[i],void 0,"AAD");let a=e(n,...s),c=(u,h)=>{
if(h!==void 0){if(u!==2)throw new TypeError("cipher output not supported");pt(h,void 0,"output")}},f=!1;return{encrypt(u,h){return f=Rg(f),pt(u,void 0,"data"),c(a.encrypt.length,h),a.encrypt(u,h)},decrypt(u,h){
if(pt(u,void 0,"data"),o&&u.length<o)throw new Error('"ciphertext" expected length >= tagLength='+o);return c(a.decrypt.length,h),a.decrypt(u,h)}}}return Object.assign(t,r),t};function Af(r,e,t=!0){if(xi(
r,"expectedLength"),Sf(t,"onlyAligned"),e===void 0)return new Uint8Array(r);if(pt(e,r,"output"),t&&!Of(e))throw new Error("invalid output, must be aligned");return e}function Of(r){return r.byteOffset%4===0}function Mf(r){pt(r);let e=new Uint8Array(r.length);return e.set(r),e}var ki=16,Tg=512,Ig=(()=>{let r=new Int32Array(256);for(let e=0;e<256;e++){let t=0;for(let n=0;n<8;n++)e&1<<n&&(t^=3774873600>>>7-n);r[e]=t}return r})(),le=new Int32Array(1024),ue=new Int32Array(1024),
he=new Int32Array(1024),de=new Int32Array(1024),pe=new Int32Array(4),Tt=new Uint8Array(ki),Gr=(r,e)=>r[e]<<24|r[e+1]<<16|r[e+2]<<8|r[e+3],Xr=(r,e)=>r[e+3]<<24|r[e+2]<<16|r[e+1]<<8|r[e];function _g(r,e,t,n,s,o,i,a,c,f){let l=1<<o;for(let u=0;u<s;u++){let h=u*l;r[h]=0,e[h]=0,t[h]=0,n[h]=0;for(let d=l>>>1;d>=1;d>>>=1){let m=h+d;r[m]=i,e[m]=a,t[m]=c,n[m]=f;let g=-(f&1);f=f>>>1|c<<31,c=c>>>
1|a<<31,a=a>>>1|i<<31,i=i>>>1^3774873600&g}for(let d=2;d<l;d<<=1){let m=h+d,g=r[m],p=e[m],w=t[m],y=n[m];for(let b=1;b<d;b++){let k=h+b,M=m+b;r[M]=g^r[k],e[M]=p^e[k],t[M]=w^t[k],n[M]=y^n[k]}}}}function Ws(r,e,t,n,s,o,i,a,c){
let f=0,l=0,u=0,h=0;for(let d=3;d>=0;d--){let m=d===3?c:d===2?a:d===1?i:o;if(s){if(d<3){let b=h;h=u,u=l,l=f^b<<31^b<<30^b<<25,f=b^b>>>1^b>>>2^b>>>7}let g=m>>>24,p=(m>>>16&255)+256,w=(m>>>8&255)+512,y=(m&
255)+768;f^=r[g]^r[p]^r[w]^r[y],l^=e[g]^e[p]^e[w]^e[y],u^=t[g]^t[p]^t[w]^t[y],h^=n[g]^n[p]^n[w]^n[y]}else for(let g=0;g<4;g++){let p=Ig[h&255];h=h>>>8|u<<24,u=u>>>8|l<<24,l=l>>>8|f<<24,f=f>>>8^p;let w=m>>>
4&15,y=(m&15)+16;f^=r[w]^r[y],l^=e[w]^e[y],u^=t[w]^t[y],h^=n[w]^n[y],m>>>=8}}pe[0]=f,pe[1]=l,pe[2]=u,pe[3]=h}function ah(r,e,t){let n=pe[0],s=pe[1],o=pe[2],i=pe[3];if(t)for(let a=0;a<e;a+=16){let c=i>>>
24^r[a+3],f=((i>>>16^r[a+2])&255)+256,l=((i>>>8^r[a+1])&255)+512,u=((i^r[a])&255)+768,h=le[c]^le[f]^le[l]^le[u],d=ue[c]^ue[f]^ue[l]^ue[u],m=he[c]^he[f]^he[l]^he[u],g=de[c]^de[f]^de[l]^de[u],p=g;g=m,m=
d,d=h^p<<31^p<<30^p<<25,h=p^p>>>1^p>>>2^p>>>7,c=o>>>24^r[a+7],f=((o>>>16^r[a+6])&255)+256,l=((o>>>8^r[a+5])&255)+512,u=((o^r[a+4])&255)+768,h^=le[c]^le[f]^le[l]^le[u],d^=ue[c]^ue[f]^ue[l]^ue[u],m^=he[c]^
he[f]^he[l]^he[u],g^=de[c]^de[f]^de[l]^de[u],p=g,g=m,m=d,d=h^p<<31^p<<30^p<<25,h=p^p>>>1^p>>>2^p>>>7,c=s>>>24^r[a+11],f=((s>>>16^r[a+10])&255)+256,l=((s>>>8^r[a+9])&255)+512,u=((s^r[a+8])&255)+768,h^=
le[c]^le[f]^le[l]^le[u],d^=ue[c]^ue[f]^ue[l]^ue[u],m^=he[c]^he[f]^he[l]^he[u],g^=de[c]^de[f]^de[l]^de[u],p=g,g=m,m=d,d=h^p<<31^p<<30^p<<25,h=p^p>>>1^p>>>2^p>>>7,c=n>>>24^r[a+15],f=((n>>>16^r[a+14])&255)+
256,l=((n>>>8^r[a+13])&255)+512,u=((n^r[a+12])&255)+768,n=h^le[c]^le[f]^le[l]^le[u],s=d^ue[c]^ue[f]^ue[l]^ue[u],o=m^he[c]^he[f]^he[l]^he[u],i=g^de[c]^de[f]^de[l]^de[u]}else for(let a=0;a<e;a+=16){let c=i>>>
24^r[a+12],f=((i>>>16^r[a+13])&255)+256,l=((i>>>8^r[a+14])&255)+512,u=((i^r[a+15])&255)+768,h=le[c]^le[f]^le[l]^le[u],d=ue[c]^ue[f]^ue[l]^ue[u],m=he[c]^he[f]^he[l]^he[u],g=de[c]^de[f]^de[l]^de[u],p=g;
g=m,m=d,d=h^p<<31^p<<30^p<<25,h=p^p>>>1^p>>>2^p>>>7,c=o>>>24^r[a+8],f=((o>>>16^r[a+9])&255)+256,l=((o>>>8^r[a+10])&255)+512,u=((o^r[a+11])&255)+768,h^=le[c]^le[f]^le[l]^le[u],d^=ue[c]^ue[f]^ue[l]^ue[u],
m^=he[c]^he[f]^he[l]^he[u],g^=de[c]^de[f]^de[l]^de[u],p=g,g=m,m=d,d=h^p<<31^p<<30^p<<25,h=p^p>>>1^p>>>2^p>>>7,c=s>>>24^r[a+4],f=((s>>>16^r[a+5])&255)+256,l=((s>>>8^r[a+6])&255)+512,u=((s^r[a+7])&255)+
768,h^=le[c]^le[f]^le[l]^le[u],d^=ue[c]^ue[f]^ue[l]^ue[u],m^=he[c]^he[f]^he[l]^he[u],g^=de[c]^de[f]^de[l]^de[u],p=g,g=m,m=d,d=h^p<<31^p<<30^p<<25,h=p^p>>>1^p>>>2^p>>>7,c=n>>>24^r[a],f=((n>>>16^r[a+1])&
255)+256,l=((n>>>8^r[a+2])&255)+512,u=((n^r[a+3])&255)+768,n=h^le[c]^le[f]^le[l]^le[u],s=d^ue[c]^ue[f]^ue[l]^ue[u],o=m^he[c]^he[f]^he[l]^he[u],i=g^de[c]^de[f]^de[l]^de[u]}pe[0]=n,pe[1]=s,pe[2]=o,pe[3]=
i}function ch(r,e,t,n,s){pe[0]=0,pe[1]=0,pe[2]=0,pe[3]=0;let o=s>Tg;return _g(le,ue,he,de,o?4:2,o?8:4,r,e,t,n),o?1024:32}function Rf(r,e,t){let n=e.length,s=n-n%ki;if(s>0)if(r===1024)ah(e,s,t);else for(let o=0;o<s;o+=ki)t?Ws(le,ue,he,de,!1,pe[0]^Xr(e,o+12),pe[1]^Xr(e,o+8),pe[2]^Xr(e,o+4),pe[3]^Xr(e,o)):Ws(le,ue,he,de,!1,
pe[0]^Gr(e,o),pe[1]^Gr(e,o+4),pe[2]^Gr(e,o+8),pe[3]^Gr(e,o+12));if(s<n){Tt.fill(0),Tt.set(e.subarray(s));try{r===1024?ah(Tt,ki,t):t?Ws(le,ue,he,de,!1,pe[0]^Xr(Tt,12),pe[1]^Xr(Tt,8),pe[2]^Xr(Tt,4),pe[3]^
Xr(Tt,0)):Ws(le,ue,he,de,!1,pe[0]^Gr(Tt,0),pe[1]^Gr(Tt,4),pe[2]^Gr(Tt,8),pe[3]^Gr(Tt,12))}finally{Tt.fill(0)}}}function Tf(r,e,t,n,s){Ws(le,ue,he,de,r===1024,pe[0]^e,pe[1]^t,pe[2]^n,pe[3]^s)}function fh(){
return pe}function lh(r){pe.fill(0),Tt.fill(0),le.fill(0,0,r),ue.fill(0,0,r),he.fill(0,0,r),de.fill(0,0,r)}var If=16;var Cg=283;function wh(r){if(![16,24,32].includes(r.length))throw new Error('"aes key" expected Uint8Array of length 16/24/32, got length='+r.length)}function _f(r){return r<<1^Cg&-(r>>7)}function uh(r,e){
let t=0;for(;e>0;e>>=1)t^=r&-(e&1),r=_f(r);return t}var ge=(()=>{let r=new Uint8Array(256);for(let t=0,n=1;t<256;t++,n^=_f(n))r[t]=n;let e=new Uint8Array(256);e[0]=99;for(let t=0;t<255;t++){let n=r[255-t];n|=n<<8,e[r[t]]=(n^n>>4^n>>5^n>>6^n>>7^99)&255}
return qs(r),e})();var Ng=r=>r<<24|r>>>8,Hg=r=>r<<8|r>>>24,Si=r=>{let e=new Int32Array(256);for(let t=0;t<256;t++){let n=ge[t],s=uh(n,3)<<24|n<<16|n<<8|uh(n,2);for(let o=0;o<r;o++)s=Hg(s);e[t]=s}return e},j=Si(0),$=Si(1),
K=Si(2),q=Si(3);var Pg=(()=>{let r=new Uint8Array(16);for(let e=0,t=1;e<16;e++,t=_f(t))r[e]=t;return r})(),C=new Int32Array(60),oe=new Int32Array(4),zs=new Int32Array(1024),Zn=new Uint8Array(If),Jn=new Uint8Array(If),
Sr=(r,e)=>r[e]|r[e+1]<<8|r[e+2]<<16|r[e+3]<<24,yt=(r,e,t)=>{r[e]=t,r[e+1]=t>>>8,r[e+2]=t>>>16,r[e+3]=t>>>24},hh=r=>ge[r&255]|ge[r>>>8&255]<<8|ge[r>>>16&255]<<16|ge[r>>>24]<<24;function dh(r,e){pt(r,void 0,
"aes key"),wh(r);let t=r.length,n=t>>>2,s=t+28;for(let o=0,i=0;o<n;o++,i+=4)e[o]=Sr(r,i);for(let o=n;o<s;o++){let i=e[o-1];o%n===0?i=hh(Ng(i))^Pg[o/n-1]:n>6&&(o&7)===4&&(i=hh(i)),e[o]=e[o-n]^i}return s}function Qn(r,e,t,n,s){let o=s-4;r^=C[0],e^=C[1],t^=C[2],n^=C[3];let i=0,a=0,c=0,f=0;for(let l=4;l<o-4;l+=8)i=j[r&255]^$[e>>>8&255]^K[t>>>16&255]^q[n>>>24]^C[l],a=j[e&255]^$[t>>>8&255]^K[n>>>16&255]^q[r>>>
24]^C[l+1],c=j[t&255]^$[n>>>8&255]^K[r>>>16&255]^q[e>>>24]^C[l+2],f=j[n&255]^$[r>>>8&255]^K[e>>>16&255]^q[t>>>24]^C[l+3],r=j[i&255]^$[a>>>8&255]^K[c>>>16&255]^q[f>>>24]^C[l+4],e=j[a&255]^$[c>>>8&255]^
K[f>>>16&255]^q[i>>>24]^C[l+5],t=j[c&255]^$[f>>>8&255]^K[i>>>16&255]^q[a>>>24]^C[l+6],n=j[f&255]^$[i>>>8&255]^K[a>>>16&255]^q[c>>>24]^C[l+7];i=j[r&255]^$[e>>>8&255]^K[t>>>16&255]^q[n>>>24]^C[o-4],a=j[e&
255]^$[t>>>8&255]^K[n>>>16&255]^q[r>>>24]^C[o-3],c=j[t&255]^$[n>>>8&255]^K[r>>>16&255]^q[e>>>24]^C[o-2],f=j[n&255]^$[r>>>8&255]^K[e>>>16&255]^q[t>>>24]^C[o-1],oe[0]=(ge[i&255]|ge[a>>>8&255]<<8|ge[c>>>
16&255]<<16|ge[f>>>24]<<24)^C[o],oe[1]=(ge[a&255]|ge[c>>>8&255]<<8|ge[f>>>16&255]<<16|ge[i>>>24]<<24)^C[o+1],oe[2]=(ge[c&255]|ge[f>>>8&255]<<8|ge[i>>>16&255]<<16|ge[a>>>24]<<24)^C[o+2],oe[3]=(ge[f&255]|
ge[i>>>8&255]<<8|ge[a>>>16&255]<<16|ge[c>>>24]<<24)^C[o+3]}function Ug(r,e,t,n,s,o,i,a,c,f,l,u,h){let d=C[h],m=C[h+1],g=C[h+2],p=C[h+3],w=C[h+4],y=C[h+5],b=C[h+6],k=C[h+7],M=C[h+8],v=C[h+9],F=C[h+10],G=C[h+11],z=C[h+12],W=C[h+13],H=C[h+14],te=C[h+15],Y=C[h+16],
U=C[h+17],X=C[h+18],O=C[h+19],L=C[h+20],D=C[h+21],V=C[h+22],Q=C[h+23],se=C[h+24],re=C[h+25],fe=C[h+26],Ne=C[h+27],Ye=C[h+28],He=C[h+29],We=C[h+30],it=C[h+31],Je=C[12],Mt=C[13],br=C[14],Dr=C[15],ln=C[16],
Dn=C[17],Fn=C[18],jn=C[19],qn=C[20],$n=C[21],Kn=C[22],jc=C[23],qc=C[24],No=C[25],Ho=C[26],Po=C[27];for(;l<u;l+=4,o++){let un=r^(a?j[o^i]:q[o^i]),ke=e^j[un&255],Ee=t^q[un>>>24],Te=n^K[un>>>16&255],Ie=s^
$[un>>>8&255],Se=0,Ae=0,Oe=0,Me=0;h>12&&(Se=j[ke&255]^$[Ee>>>8&255]^K[Te>>>16&255]^q[Ie>>>24]^Je,Ae=j[Ee&255]^$[Te>>>8&255]^K[Ie>>>16&255]^q[ke>>>24]^Mt,Oe=j[Te&255]^$[Ie>>>8&255]^K[ke>>>16&255]^q[Ee>>>
24]^br,Me=j[Ie&255]^$[ke>>>8&255]^K[Ee>>>16&255]^q[Te>>>24]^Dr,ke=j[Se&255]^$[Ae>>>8&255]^K[Oe>>>16&255]^q[Me>>>24]^ln,Ee=j[Ae&255]^$[Oe>>>8&255]^K[Me>>>16&255]^q[Se>>>24]^Dn,Te=j[Oe&255]^$[Me>>>8&255]^
K[Se>>>16&255]^q[Ae>>>24]^Fn,Ie=j[Me&255]^$[Se>>>8&255]^K[Ae>>>16&255]^q[Oe>>>24]^jn,h>20&&(Se=j[ke&255]^$[Ee>>>8&255]^K[Te>>>16&255]^q[Ie>>>24]^qn,Ae=j[Ee&255]^$[Te>>>8&255]^K[Ie>>>16&255]^q[ke>>>24]^
$n,Oe=j[Te&255]^$[Ie>>>8&255]^K[ke>>>16&255]^q[Ee>>>24]^Kn,Me=j[Ie&255]^$[ke>>>8&255]^K[Ee>>>16&255]^q[Te>>>24]^jc,ke=j[Se&255]^$[Ae>>>8&255]^K[Oe>>>16&255]^q[Me>>>24]^qc,Ee=j[Ae&255]^$[Oe>>>8&255]^K[Me>>>
16&255]^q[Se>>>24]^No,Te=j[Oe&255]^$[Me>>>8&255]^K[Se>>>16&255]^q[Ae>>>24]^Ho,Ie=j[Me&255]^$[Se>>>8&255]^K[Ae>>>16&255]^q[Oe>>>24]^Po)),Se=j[ke&255]^$[Ee>>>8&255]^K[Te>>>16&255]^q[Ie>>>24]^d,Ae=j[Ee&255]^
$[Te>>>8&255]^K[Ie>>>16&255]^q[ke>>>24]^m,Oe=j[Te&255]^$[Ie>>>8&255]^K[ke>>>16&255]^q[Ee>>>24]^g,Me=j[Ie&255]^$[ke>>>8&255]^K[Ee>>>16&255]^q[Te>>>24]^p,ke=j[Se&255]^$[Ae>>>8&255]^K[Oe>>>16&255]^q[Me>>>
24]^w,Ee=j[Ae&255]^$[Oe>>>8&255]^K[Me>>>16&255]^q[Se>>>24]^y,Te=j[Oe&255]^$[Me>>>8&255]^K[Se>>>16&255]^q[Ae>>>24]^b,Ie=j[Me&255]^$[Se>>>8&255]^K[Ae>>>16&255]^q[Oe>>>24]^k,Se=j[ke&255]^$[Ee>>>8&255]^K[Te>>>
16&255]^q[Ie>>>24]^M,Ae=j[Ee&255]^$[Te>>>8&255]^K[Ie>>>16&255]^q[ke>>>24]^v,Oe=j[Te&255]^$[Ie>>>8&255]^K[ke>>>16&255]^q[Ee>>>24]^F,Me=j[Ie&255]^$[ke>>>8&255]^K[Ee>>>16&255]^q[Te>>>24]^G,ke=j[Se&255]^$[Ae>>>
8&255]^K[Oe>>>16&255]^q[Me>>>24]^z,Ee=j[Ae&255]^$[Oe>>>8&255]^K[Me>>>16&255]^q[Se>>>24]^W,Te=j[Oe&255]^$[Me>>>8&255]^K[Se>>>16&255]^q[Ae>>>24]^H,Ie=j[Me&255]^$[Se>>>8&255]^K[Ae>>>16&255]^q[Oe>>>24]^te,
Se=j[ke&255]^$[Ee>>>8&255]^K[Te>>>16&255]^q[Ie>>>24]^Y,Ae=j[Ee&255]^$[Te>>>8&255]^K[Ie>>>16&255]^q[ke>>>24]^U,Oe=j[Te&255]^$[Ie>>>8&255]^K[ke>>>16&255]^q[Ee>>>24]^X,Me=j[Ie&255]^$[ke>>>8&255]^K[Ee>>>16&
255]^q[Te>>>24]^O,ke=j[Se&255]^$[Ae>>>8&255]^K[Oe>>>16&255]^q[Me>>>24]^L,Ee=j[Ae&255]^$[Oe>>>8&255]^K[Me>>>16&255]^q[Se>>>24]^D,Te=j[Oe&255]^$[Me>>>8&255]^K[Se>>>16&255]^q[Ae>>>24]^V,Ie=j[Me&255]^$[Se>>>
8&255]^K[Ae>>>16&255]^q[Oe>>>24]^Q,Se=j[ke&255]^$[Ee>>>8&255]^K[Te>>>16&255]^q[Ie>>>24]^se,Ae=j[Ee&255]^$[Te>>>8&255]^K[Ie>>>16&255]^q[ke>>>24]^re,Oe=j[Te&255]^$[Ie>>>8&255]^K[ke>>>16&255]^q[Ee>>>24]^
fe,Me=j[Ie&255]^$[ke>>>8&255]^K[Ee>>>16&255]^q[Te>>>24]^Ne,f[l]=c[l]^(ge[Se&255]|ge[Ae>>>8&255]<<8|ge[Oe>>>16&255]<<16|ge[Me>>>24]<<24)^Ye,f[l+1]=c[l+1]^(ge[Ae&255]|ge[Oe>>>8&255]<<8|ge[Me>>>16&255]<<
16|ge[Se>>>24]<<24)^He,f[l+2]=c[l+2]^(ge[Oe&255]|ge[Me>>>8&255]<<8|ge[Se>>>16&255]<<16|ge[Ae>>>24]<<24)^We,f[l+3]=c[l+3]^(ge[Me&255]|ge[Se>>>8&255]<<8|ge[Ae>>>16&255]<<16|ge[Oe>>>24]<<24)^it}}function ph(r,e,t,n,s,o,i,a,c,f){
let l=(e?n:ct(i))>>>0;if(f<=8){for(let U=0;U<f;U+=4)if(e?n=l:i=ct(l),Qn(n,s,o,i,r),c[U]=a[U]^oe[0],c[U+1]=a[U+1]^oe[1],c[U+2]=a[U+2]^oe[2],c[U+3]=a[U+3]^oe[3],l=l+1>>>0,!t&&!e&&l===0){let X=ct(o)+1>>>
0;if(o=ct(X),X===0){let O=ct(s)+1>>>0;s=ct(O),O===0&&(n=ct(ct(n)+1>>>0))}}e?n=l:i=ct(l),oe[0]=n,oe[1]=s,oe[2]=o,oe[3]=i;return}let u=C[0],h=C[1],d=C[2],m=C[3],g=C[4],p=C[5],w=C[6],y=C[7],b=C[8],k=C[9],
M=C[10],v=C[11],F=r-32,G=e?u&255:m>>>24,z,W,H,te;if(e){let U=s^h,X=o^d,O=i^m;z=$[U>>>8&255]^K[X>>>16&255]^q[O>>>24]^g,W=j[U&255]^$[X>>>8&255]^K[O>>>16&255]^p,H=j[X&255]^$[O>>>8&255]^q[U>>>24]^w,te=j[O&
255]^K[U>>>16&255]^q[X>>>24]^y}else{let U=n^u,X=s^h,O=o^d;z=j[U&255]^$[X>>>8&255]^K[O>>>16&255]^g,W=j[X&255]^$[O>>>8&255]^q[U>>>24]^p,H=j[O&255]^K[U>>>16&255]^q[X>>>24]^w,te=$[U>>>8&255]^K[X>>>16&255]^
q[O>>>24]^y}let Y=0;for(;Y<f;){let U=l&255,X=256-U<<2,O=Y+X<f?Y+X:f,L,D,V;if(e){let He=l^u;L=W^q[He>>>24],D=H^K[He>>>16&255],V=te^$[He>>>8&255]}else{let He=ct(l)^m;L=W^K[He>>>16&255],D=H^$[He>>>8&255],
V=te^j[He&255]}let Q=$[L>>>8&255]^K[D>>>16&255]^q[V>>>24]^b,se=j[L&255]^$[D>>>8&255]^K[V>>>16&255]^k,re=j[D&255]^$[V>>>8&255]^q[L>>>24]^M,fe=j[V&255]^K[L>>>16&255]^q[D>>>24]^v;Ug(z,Q,se,re,fe,U,G,e,a,
c,Y,O,F);let Ne=O-Y>>>2,Ye=l+Ne>>>0;if(!t&&!e&&Ye<l){let He=ct(o)+1>>>0;if(o=ct(He),He===0){let Mt=ct(s)+1>>>0;s=ct(Mt),Mt===0&&(n=ct(ct(n)+1>>>0))}let We=n^u,it=s^h,Je=o^d;z=j[We&255]^$[it>>>8&255]^K[Je>>>
16&255]^g,W=j[it&255]^$[Je>>>8&255]^q[We>>>24]^p,H=j[Je&255]^K[We>>>16&255]^q[it>>>24]^w,te=$[We>>>8&255]^K[it>>>16&255]^q[Je>>>24]^y}l=Ye,Y=O}e?n=l:i=ct(l),oe[0]=n,oe[1]=s,oe[2]=o,oe[3]=i}var mh=1073741824;
function gh(r,e,t,n,s,o,i,a,c){let f=a.length,l=f-f%If;if(l>0)if(cr&&((a.byteOffset|c.byteOffset)&3)===0){let u=0;for(;u<l;){let h=l-u>mh?mh:l-u,d=h>>>2,m=new Int32Array(a.buffer,a.byteOffset+u,d),g=new Int32Array(
c.buffer,c.byteOffset+u,d);ph(r,e,t,n,s,o,i,m,g,d),n=oe[0],s=oe[1],o=oe[2],i=oe[3],u+=h}}else try{let u=0;for(;u<l;){let h=l-u>4096?4096:l-u,d=h>>>2;for(let m=0,g=u;m<d;m++,g+=4)zs[m]=Sr(a,g);ph(r,e,t,
n,s,o,i,zs,zs,d),n=oe[0],s=oe[1],o=oe[2],i=oe[3];for(let m=0,g=u;m<d;m++,g+=4)yt(c,g,zs[m]);u+=h}}finally{zs.fill(0)}if(l<f){Qn(n,s,o,i,r);try{yt(Zn,0,oe[0]),yt(Zn,4,oe[1]),yt(Zn,8,oe[2]),yt(Zn,12,oe[3]);
for(let u=l,h=0;u<f;u++,h++)c[u]=a[u]^Zn[h]}finally{Zn.fill(0)}}oe[0]=n,oe[1]=s,oe[2]=o,oe[3]=i}function Dg(r,e,t,n){let s=e*8,o=t*8,i=Math.floor(s/4294967296)|0,a=s|0,c=Math.floor(o/4294967296)|0,f=o|0;n?Tf(r,c,f,i,a):Tf(r,i,a,c,f)}var Ei=(r,e,t)=>n=>{if(!Number.isSafeInteger(n)||e>n||n>t){let s="["+e+".."+t+"]";throw new Error(""+r+": expected value in range "+s+", got "+n)}},yh=vi({blockSize:16,nonceLength:12,tagLength:16,withAAD:!0,
varSizeNonce:!0},function(e,t,n,...s){Ks(s,!0);let o=16,i=Ei("AAD",0,2**36),a=Ei("plaintext",0,2**36),c=Ei("nonce",12,12),f=Ei("ciphertext",16,2**36+16);pt(e,void 0,"aes key"),wh(e),c(t.length),n!==void 0&&
i(n.length);let l=Sr(t,0),u=Sr(t,4),h=Sr(t,8);function d(){let g=dh(e,C),p=new Uint8Array(e.length);try{Qn(0,l,u,h,g);let w=oe[0],y=oe[1];Qn(1,l,u,h,g);let b=oe[0],k=oe[1],M=-(w&1),v=w>>>1|y<<31,F=y>>>
1|b<<31,G=b>>>1|k<<31,z=k>>>1^3774873600&M;for(let W=0,H=2;W<p.length;W+=8,H++)Qn(H,l,u,h,g),yt(p,W,oe[0]),yt(p,W+4,oe[1]);return dh(p,C),{tw:g,h0:z,h1:G,h2:F,h3:v}}finally{p.fill(0)}}function m(g,p,w,y,b,k){
let M=n?n.length:0,v=ch(p,w,y,b,k.length+M);try{n&&M&&Rf(v,n,!0),k.length&&Rf(v,k,!0),Dg(v,M,k.length,!0);let F=fh();Qn(F[3]^l,F[2]^u,F[1]^h,F[0]&2147483647,g)}finally{lh(v)}}return{encrypt(g){a(g.length);
let p=g.length;try{let{tw:w,h0:y,h1:b,h2:k,h3:M}=d(),v=new Uint8Array(p+o);m(w,y,b,k,M,g);let F=oe[0],G=oe[1],z=oe[2],W=oe[3];return yt(v,p,F),yt(v,p+4,G),yt(v,p+8,z),yt(v,p+12,W),gh(w,!0,!0,F,G,z,W|2147483648,
g,v.subarray(0,p)),v}finally{C.fill(0),oe.fill(0)}},decrypt(g){f(g.length);let p=g.subarray(0,-o),w=g.subarray(-o);try{let{tw:y,h0:b,h1:k,h2:M,h3:v}=d(),F=new Uint8Array(p.length);if(gh(y,!0,!0,Sr(w,0),
Sr(w,4),Sr(w,8),Sr(w,12)|2147483648,p,F),m(y,b,k,M,v,F),yt(Jn,0,oe[0]),yt(Jn,4,oe[1]),yt(Jn,8,oe[2]),yt(Jn,12,oe[3]),!bi(w,Jn))throw qs(F),new Error("invalid polyval tag");return F}finally{C.fill(0),oe.
fill(0),Jn.fill(0)}}}});function Oi(r,e,t=()=>{}){if(!Array.isArray(r))throw new TypeError(`"${e}" expected array, got type=${typeof r}`);for(let n=0;n<r.length;n++)t(r[n],`${e}[${n}]`);return r}var tt=(r,e,t)=>Lt(r,e,t),es=vr;function Yr(r,e="object"){if(r===null||typeof r!="object"||Array.isArray(r)||ArrayBuffer.isView(r)||Object.prototype.toString.call(r)!=="[object Object]")throw new TypeError(e==="object"?"expected val\
id options object":`"${e}" expected object, got type=${typeof r}`);return r}var xh=(r,e)=>Object.prototype.hasOwnProperty.call(r,e);function Le(r,e){let t=r;if(xh(t,e))return r[e];if(e in t){for(let n=Object.
getPrototypeOf(t);n!==null;n=Object.getPrototypeOf(n))if(xh(n,e)){if(n===Object.prototype)return;throw new TypeError(`param "${String(e)}" is invalid: expected own property`)}}}function gn(r,e){if(typeof r!=
"function")throw new TypeError(`"${e}" is invalid: expected function, got ${typeof r}`);return r}var vh=ze,Lf=(...r)=>Rt(...r),kh=r=>Fe(r),Vs=Uo,Gs=r=>Wn(r),Ai=BigInt(0),bh=BigInt(1),Fg=r=>r?`"${r}" `:
"";function Nt(r,e=""){if(typeof r!="boolean")throw new TypeError(Fg(e)+"expected boolean, got type="+typeof r);return r}function jg(r){if(typeof r=="bigint"){if(!Zr(r))throw new RangeError("positive \
bigint expected, got "+r)}else es(r);return r}function Xs(r,e=""){if(typeof r!="number"){let t=e&&`"${e}" `;throw new TypeError(t+"expected number, got type="+typeof r)}if(!Number.isSafeInteger(r)){let t=e&&
`"${e}" `;throw new RangeError(t+"expected safe integer, got "+r)}}function Eh(r){if(typeof r!="string")throw new TypeError("hex string expected, got "+typeof r);return r===""?Ai:BigInt("0x"+r)}function Mi(r){return Eh(ze(r))}function Ar(r){return Eh(ze(Wt(Lt(r)).reverse()))}
function Bf(r,e){if(vr(e),e===0)throw new Error("zero output length is invalid");r=jg(r);let t=e*2,n=r.toString(16);if(n.length>t)throw new RangeError("number is too large");return Fe(n.padStart(t,"0"))}
function Ri(r,e){return Bf(r,e).reverse()}function Wt(r){return Uint8Array.from(tt(r))}function Zr(r){return typeof r=="bigint"&&Ai<=r}function Cf(r,e,t){return Zr(r)&&Zr(e)&&Zr(t)&&e<=r&&r<t}function wn(r,e,t,n){if(!Cf(e,t,n))throw new RangeError("expected valid "+r+": "+t+" <= n < "+n+
", got "+e)}function Nf(r){if(r<Ai)throw new Error("expected non-negative bigint, got "+r);return r===Ai?0:r.toString(2).length}var Sh=r=>(es(r,"n"),(bh<<BigInt(r))-bh);function Ht(r,e={},t={},n="object"){Yr(r,n),Yr(e,"fields"),Yr(t,"optFields");function s(i,a,c){let f=n==="object"?`param "${String(i)}"`:`"${n}.${String(i)}"`,l;if(!c&&a==="function")l=r[i];else try{l=
Le(r,i)}catch{throw new TypeError(`${f} is invalid: expected own property`)}if(c&&l===void 0)return;let u=typeof l;if(u!==a||l===null)throw new TypeError(`${f} is invalid: expected ${a}, got ${u}`)}let o=(i,a)=>Object.
entries(i).forEach(([c,f])=>s(c,f,a));o(e,!1),o(t,!0)}var lt=BigInt(0),$e=BigInt(1),yn=BigInt(2),Mh=BigInt(3),Hf=BigInt(4),Rh=BigInt(5),qg=BigInt(7),Th=BigInt(8),$g=BigInt(9),Kg=BigInt(15),Ih=BigInt(16),Wg=BigInt("0x10000000000000000");function Pe(r,e){if(e<=
lt)throw new Error("mod: expected positive modulus, got "+e);let t=r%e;return t>=lt?t:e+t}function zg(r,e,t){if(t<=$e)throw new Error("pow: expected modulus > 1, got "+t);if(typeof e!="bigint")throw new TypeError(
"invalid exponent: expected bigint, got "+typeof e);if(e<lt)throw new Error("invalid exponent, negatives unsupported");if(e===lt)return $e;if(e===$e)return r;let n=r%t;if(n<lt&&(n+=t),e<Wg){let a=$e;for(;e>
lt;)e&$e&&(a=a*n%t),n=n*n%t,e>>=$e;return a}let s=[];for(;e>lt;)s.push(Number(e&Kg)),e>>=Hf;let o=new Array(16);o[0]=$e,o[1]=n;for(let a=2;a<16;a++)o[a]=o[a-1]*n%t;let i=o[s[s.length-1]];for(let a=s.length-
2;a>=0;a--){i=i*i%t,i=i*i%t,i=i*i%t,i=i*i%t;let c=s[a];c!==0&&(i=i*o[c]%t)}return i}function Pt(r,e,t){if(t<=$e)throw new Error("pow2: expected modulus > 1, got "+t);if(e<lt)throw new Error("pow2: exp\
ected non-negative exponent, got "+e);let n=r;for(;e-- >lt;)n*=n,n%=t;return n}function Ah(r,e){if(r===lt)throw new Error("invert: expected non-zero number");if(e<=$e)throw new Error("invert: expected\
 modulus > 1, got "+e);let t=Pe(r,e),n=e,s=lt,o=$e;for(;t!==lt;){let a=n/t,c=n-t*a,f=s-o*a;n=t,t=c,s=o,o=f}if(n!==$e)throw new Error("invert: does not exist");return Pe(s,e)}function Pf(r,e,t){let n=r;if(!n.eql(n.sqr(e),t))throw new Error("Cannot find square root")}function Uf(r,e){if((r&$e)===lt)throw new Error(e+": expected odd modulus, got "+r)}function _h(r,e){let t=r,
n=(t.ORDER+$e)/Hf,s=t.pow(e,n);return Pf(t,s,e),s}function Vg(r,e){let t=r,n=(t.ORDER-Rh)/Th,s=t.mul(e,yn),o=t.pow(s,n),i=t.mul(e,o),a=t.mul(t.mul(i,yn),o),c=t.mul(i,t.sub(a,t.ONE));return Pf(t,c,e),c}
function Gg(r){let e=_i(r),t=Lh(r),n=t(e,e.neg(e.ONE)),s=t(e,n),o=t(e,e.neg(n)),i=(r+qg)/Ih;return((a,c)=>{let f=a,l=f.pow(c,i),u=f.mul(l,n),h=f.mul(l,s),d=f.mul(l,o),m=f.eql(f.sqr(u),c),g=f.eql(f.sqr(
h),c);l=f.cmov(l,u,m),u=f.cmov(d,h,g);let p=f.eql(f.sqr(u),c),w=f.cmov(l,u,p);return Pf(f,w,c),w})}function Lh(r){if(r<Mh)throw new Error("sqrt is not defined for small field");Uf(r,"tonelliShanks");let e=r-
$e,t=0;for(;e%yn===lt;)e/=yn,t++;let n=yn,s=_i(r);for(;Ys(s,n)===1;)if(n++>1e3)throw new Error("Cannot find square root: probably non-prime P");if(t===1)return _h;let o=s.pow(n,e),i=(e+$e)/yn;return function(c,f){
let l=c;if(l.is0(f))return f;if(Ys(l,f)!==1)throw new Error("Cannot find square root");let u=t,h=l.mul(l.ONE,o),d=l.pow(f,e),m=l.pow(f,i);for(;!l.eql(d,l.ONE);){if(l.is0(d))throw new Error("Cannot fin\
d square root: probably non-prime P");let g=1,p=l.sqr(d);for(;!l.eql(p,l.ONE);)if(g++,p=l.sqr(p),g===u)throw new Error("Cannot find square root");let w=$e<<BigInt(u-g-1),y=l.pow(h,w);u=g,h=l.sqr(y),d=
l.mul(d,h),m=l.mul(m,y)}return m}}function Xg(r){return Uf(r,"Fp.sqrt"),r%Hf===Mh?_h:r%Th===Rh?Vg:r%Ih===$g?Gg(r):Lh(r)}var Bh=(r,e)=>(Pe(r,e)&$e)===$e,Yg=["create","isValid","is0","neg","inv","sqrt",
"sqr","eql","add","sub","mul","pow","div","addN","subN","mulN","sqrN"];function ts(r){if(Yr(r,"field"),typeof r.ORDER!="bigint")throw new TypeError('param "ORDER" is invalid: expected bigint, got '+typeof r.
ORDER);Xs(r.BYTES,"BYTES"),Xs(r.BITS,"BITS");for(let e of Yg)gn(r[e],"field."+e);if(r.BYTES<1||r.BITS<1)throw new Error("invalid field: expected BYTES/BITS > 0");if(r.ORDER<=$e)throw new Error("invali\
d field: expected ORDER > 1, got "+r.ORDER);return r}function Ii(r,e,t=!1){ts(r),Oi(e,"nums"),Nt(t,"passZero");let n=r,s=new Array(e.length).fill(t?n.ZERO:void 0),o=e.reduce((a,c,f)=>n.is0(c)?a:(s[f]=a,n.mul(a,c)),n.ONE),i=n.inv(o);return e.reduceRight(
(a,c,f)=>n.is0(c)?a:(s[f]=n.mul(a,s[f]),n.mul(a,c)),i),s}function Ys(r,e){ts(r);let t=r;Uf(t.ORDER,"FpLegendre");let n=(t.ORDER-$e)/yn,s=t.pow(e,n),o=t.eql(s,t.ONE),i=t.eql(s,t.ZERO),a=t.eql(s,t.neg(t.ONE));if(!o&&!i&&!a)throw new Error("invalid Legendre sy\
mbol result");return o?1:i?0:-1}function Zg(r,e){if(e!==void 0&&es(e),r<=lt)throw new Error("invalid n length: expected positive n, got "+r);if(e!==void 0&&e<1)throw new Error("invalid n length: expected positive bit length, got "+e);
let t=Nf(r);if(e!==void 0&&e<t)throw new Error(`invalid n length: expected nBitLength (${e}) >= bitLen(n) (${t})`);let n=e!==void 0?e:t,s=Math.ceil(n/8);return{nBitLength:n,nByteLength:s}}var Oh=new WeakMap,
Ti=class{ORDER;BITS;BYTES;isLE;ZERO=lt;ONE=$e;_lengths;_mod;constructor(e,t={}){if(e<=$e)throw new Error("invalid field: expected ORDER > 1, got "+e);let n;this.isLE=!1,Ht(t,{},{BITS:"number",sqrt:"fu\
nction",isLE:"boolean",allowedLengths:"object",modFromBytes:"boolean"});let s=Le(t,"BITS"),o=Le(t,"sqrt"),i=Le(t,"isLE"),a=Le(t,"allowedLengths"),c=Le(t,"modFromBytes");typeof s=="number"&&(n=s),typeof o==
"function"&&Object.defineProperty(this,"sqrt",{value:o,enumerable:!0}),typeof i=="boolean"&&(this.isLE=i),a&&(this._lengths=Object.freeze(a.slice())),typeof c=="boolean"&&(this._mod=c);let{nBitLength:f,
nByteLength:l}=Zg(e,n);if(l>2048)throw new Error("invalid field: expected ORDER of <= 2048 bytes");this.ORDER=e,this.BITS=f,this.BYTES=l,Object.freeze(this)}create(e){return Pe(e,this.ORDER)}isValid(e){
if(typeof e!="bigint")throw new TypeError("invalid field element: expected bigint, got "+typeof e);return lt<=e&&e<this.ORDER}is0(e){return e===lt}isValidNot0(e){return!this.is0(e)&&this.isValid(e)}isOdd(e){
return(e&$e)===$e}neg(e){return Pe(-e,this.ORDER)}eql(e,t){return e===t}sqr(e){return Pe(e*e,this.ORDER)}add(e,t){return Pe(e+t,this.ORDER)}sub(e,t){return Pe(e-t,this.ORDER)}mul(e,t){return Pe(e*t,this.
ORDER)}pow(e,t){return zg(e,t,this.ORDER)}div(e,t){return Pe(e*Ah(t,this.ORDER),this.ORDER)}sqrN(e){return e*e}addN(e,t){return e+t}subN(e,t){return e-t}mulN(e,t){return e*t}inv(e){return Ah(e,this.ORDER)}sqrt(e){
let t=Oh.get(this);return t||Oh.set(this,t=Xg(this.ORDER)),t(this,e)}toBytes(e){return this.isLE?Ri(e,this.BYTES):Bf(e,this.BYTES)}fromBytes(e,t=!1){tt(e),Nt(t,"skipValidation");let{_lengths:n,BYTES:s,
isLE:o,ORDER:i,_mod:a}=this;if(n){if(e.length<1||!n.includes(e.length)||e.length>s)throw new Error("Field.fromBytes: expected "+n+" bytes, got "+e.length);let f=new Uint8Array(s);f.set(e,o?0:f.length-
e.length),e=f}if(e.length!==s)throw new Error("Field.fromBytes: expected "+s+" bytes, got "+e.length);let c=o?Ar(e):Mi(e);if(a&&(c=Pe(c,i)),!t&&!this.isValid(c))throw new Error("invalid field element:\
 outside of range 0..ORDER");return c}invertBatch(e){return Ii(this,e,!0)}cmov(e,t,n){return Nt(n,"condition"),n?t:e}};function _i(r,e={}){return Object.freeze(Ti.prototype),new Ti(r,e)}var jf=BigInt(0),Zs=BigInt(1),Jg=BigInt(4),Df=16,Ch=128,Qg=5,Nh=2**31;function Js(r){let e=r;if(typeof e!="function")throw new TypeError('"Point" expected constructor, got type='+typeof r);gn(e.fromAffine,
"Point.fromAffine"),gn(e.fromBytes,"Point.fromBytes"),gn(e.fromHex,"Point.fromHex"),Yr(e.BASE,"Point.BASE"),Yr(e.ZERO,"Point.ZERO"),ts(e.Fp),ts(e.Fn)}function Ph(r,e){Js(r),Uh(e,r);let t=Ii(r.Fp,e.map(
n=>n.Z));return e.map((n,s)=>r.fromAffine(n.toAffine(t[s])))}function ew(r,e,t=1){if(es(r,"windowSize"),r<t||r>e)throw new RangeError("invalid window size, expected ["+t+".."+e+"], got W="+r)}function tw(r,e){
let t=r*(4*e+128);if(t>Nh)throw new RangeError("invalid window size: table would need ~"+Math.ceil(t/2**20)+" MiB, max "+Nh/2**20+" MiB")}function rw(r,e){if(r!==void 0){gn(r,"randomBytes");try{let t=r(
e);if(!Vs(t)||t.length!==e)return}catch{return}return r}}function Uh(r,e){Oi(r,"points"),r.forEach((t,n)=>{if(!(t instanceof e))throw new Error("invalid point at index "+n)})}function nw(r,e,t){if(!Array.
isArray(r))throw new Error("array of scalars expected");r.forEach((n,s)=>{if(!(t===void 0?e.isValid(n):Zr(n)&&n<t))throw new Error("invalid scalar at index "+s)})}var Dh=new WeakMap;function Ff(r){return Dh.
get(r)||1}function sw(r,e){let t=r.double(),n=[r];for(let s=1;s<e;s++)n.push(n[s-1].add(t));return n}function ow(r,e){let t=2**e,n=t/2,s=BigInt(t-1),o=[];for(;r>jf;){let i=0;r&Zs&&(i=Number(r&s),i>=n&&
(i-=t),r-=BigInt(i)),o.push(i),r>>=Zs}return o}function iw(r,e,t){let n=2**e,s=n/2,o=BigInt(n-1),i=BigInt(e),a=[];for(let c=0;c<t;c++){let f=Number(r&o);r>>=i,f>s&&(f-=n,r+=Zs),a.push(f)}if(r!==jf)throw new Error(
"invalid wnaf");return a}function aw(r,e,t){let n=0;for(let o of t)n=Math.max(n,o.length);let s=r;for(let o=n-1;o>=0;o--){o!==n-1&&(s=s.double());for(let i=0;i<t.length;i++){let a=t[i][o];if(a){let c=e[i][Math.
abs(a)-1>>1];s=s.add(a<0?c.negate():c)}}}return s}var Li=class{Point;BASE;ZERO;randomBytes;wnafPrecomputes=new WeakMap;baseCanBeBlinded;bits;constructor(e,t){Js(e),this.randomBytes=rw(t,Df),this.Point=
e,this.BASE=e.BASE,this.ZERO=e.ZERO,this.bits=e.Fn.BITS}buildWnafTable(e,t,n){let s=Math.ceil(n/t)+1,o=2**(t-1),i=[],a=e;for(let c=0;c<s;c++){let f=a;for(let l=0;l<o;l++)i.push(f),f=f.add(a);a=i[i.length-
1].double()}return{W:t,bits:n,windows:s,comp:i}}wnafCachedCT(e,t){let{W:n,windows:s,comp:o}=e,i=2**(n-1),a=iw(t,n,s),c=this.ZERO,f=this.BASE;for(let l=0;l<s;l++){let u=a[l],h=l*i,d=Math.abs(u)-1,m=o[h];
for(let p=1;p<i;p++)m=p===d?o[h+p]:m;let g=m.negate();u===0?f=f.add(o[h]):c=c.add(u<0?g:m)}return{p:c,f}}getWnafPrecomputes(e,t,n,s){let o=this.wnafPrecomputes.get(t),i=o?.find(a=>a.W===e&&a.bits===n);
return i||(i=this.buildWnafTable(t,e,n),typeof s=="function"&&(i={...i,comp:s(i.comp)}),o||(o=[],this.wnafPrecomputes.set(t,o)),o.push(i)),i}assertPoint(e){if(!(e instanceof this.Point))throw new TypeError(
'"point" expected Point instance, got type='+typeof e)}validateMulInput(e,t){if(this.assertPoint(e),!Cf(t,Zs,this.Point.Fn.ORDER))throw new Error("invalid scalar")}runCT(e,t,n,s){let o=Ff(e);return o===
1?this.fixedWindowCT(e,t,n):this.wnafCachedCT(this.getWnafPrecomputes(o,e,n,s),t)}mulCT(e,t,n){return this.validateMulInput(e,t),this.runCT(e,t,this.bits,n)}mulCTBlinded(e,t,n){if(this.validateMulInput(
e,t),this.randomBytes===void 0)throw new Error("randomBytes is required for scalar blinding");let s=this.Point.Fn.BITS+Ch,o=this.randomBytes(Df);if(!Vs(o)||o.length!==Df)throw new Error("randomBytes r\
eturned invalid byte array");o[0]=o[0]&63|128;let i=t+Mi(o)*this.Point.Fn.ORDER;return this.runCT(e,i,s,n)}fixedWindowCT(e,t,n){let s=Qg,o=1<<s,i=Sh(s),a=new Array(o);a[0]=this.ZERO;for(let l=1;l<o;l++)
a[l]=a[l-1].add(e);let c=Math.ceil(n/s),f=this.ZERO;for(let l=c-1;l>=0;l--){if(l!==c-1)for(let d=0;d<s;d++)f=f.double();let u=Number(t>>BigInt(l*s)&i),h=a[0];for(let d=1;d<o;d++)h=d===u?a[d]:h;f=f.add(
h)}return{p:f,f}}shouldBlind(e,t){return this.randomBytes===void 0?!1:t===Zs?!0:e!==this.BASE?!1:(this.baseCanBeBlinded===void 0&&(this.baseCanBeBlinded=this.mulUnsafe(this.BASE,this.Point.Fn.ORDER).is0()),
this.baseCanBeBlinded)}mulSecret(e,t,n,s){return this.shouldBlind(e,n)?this.mulCTBlinded(e,t,s):this.mulCT(e,t,s)}mulUnsafe(e,t,n){if(this.assertPoint(e),!Zr(t))throw new Error("invalid scalar");let s=Ff(
e);if(s===1||t>=this.Point.Fn.ORDER)return cw(this.Point,[e],[t],!0);let o=this.getWnafPrecomputes(s,e,this.bits,n);return this.wnafCachedCT(o,t).p}setWindowSize(e,t){this.assertPoint(e),ew(t,this.bits);
let n=Math.ceil((this.bits+Ch)/t)+1;tw(n*2**(t-1),this.Point.Fp.BYTES),Dh.set(e,t),this.wnafPrecomputes.delete(e)}hasWindowSize(e){return Ff(e)!==1}};function cw(r,e,t,n=!1){if(Js(r),Uh(e,r),Nt(n,"all\
owOversized"),nw(t,r.Fn,n?r.Fn.ORDER**Jg:void 0),e.length!==t.length)throw new Error("arrays of points and scalars must have equal length");let s=e.map(i=>sw(i,4)),o=t.map(i=>ow(i,4));return aw(r.ZERO,
s,o)}function Hh(r,e,t){if(e){if(e.ORDER!==r)throw new Error("Field.ORDER must match order: Fp == p, Fn == n");return ts(e),e}else return _i(r,{isLE:t})}function Fh(r,e,t={},n){if(r!=="weierstrass"&&r!=="e\
dwards")throw new Error('expected curve type "weierstrass" or "edwards"');if(n===void 0&&(n=r==="edwards"),!e||typeof e!="object")throw new Error(`expected valid ${r} CURVE object`);Ht(t);let s=r==="w\
eierstrass"?"b":"d",o={};for(let c of["p","n","h","Gx","Gy","a",s]){let f=Le(e,c);f!==void 0&&(o[c]=f)}for(let c of["p","n","h"]){let f=o[c];if(!(Zr(f)&&f!==jf))throw new Error(`CURVE.${c} must be pos\
itive bigint`)}let i=Hh(o.p,Le(t,"Fp"),n),a=Hh(o.n,Le(t,"Fn"),n);for(let c of["Gx","Gy","a",s])if(!i.isValid(o[c]))throw new Error(`CURVE.${c} must be valid field element of CURVE.Fp`);return e=Object.
freeze({...e,...o}),{CURVE:e,Fp:i,Fn:a}}function Bi(r,e){return function(n){let s=r(n);return{secretKey:s,publicKey:e(s)}}}var Ci=BigInt(0),Qs=BigInt(1),Ni=BigInt(2),fw=BigInt(4),jh=BigInt(8);function lw(r,e,t,n){let s=r.sqr(t),o=r.sqr(n),i=r.add(r.mul(e.a,s),o),a=r.add(r.ONE,r.mul(e.d,r.mul(s,o)));return r.eql(i,a)}function qh(r,e={}){
Ht(e,{},{FpFnLE:"boolean"},"extraOpts");let t=e,n=Fh("edwards",r,t,Le(t,"FpFnLE")),{Fp:s,Fn:o}=n,i=n.CURVE,{h:a}=i;if(Ys(s,i.a)!==1)throw new Error("edwards: CURVE.a must be a square in Fp for complet\
e addition formulas");if(Ys(s,i.d)!==-1)throw new Error("edwards: CURVE.d must be a non-square in Fp for complete addition formulas");Ht(t,{},{uvRatio:"function",randomBytes:"function"});let c=Le(t,"r\
andomBytes")??Gs,f=Le(t,"uvRatio"),l=Ni<<BigInt(s.BYTES*8)-Qs;if(!s.isLE)throw new RangeError("edwards: Fp must be little-endian");if(s.ORDER>=l>>Qs)throw new RangeError("edwards: Fp needs a spare top\
 bit for the sign of x, use wider Fp");function u(b){if(!s.isOdd)throw new Error("Field does not have .isOdd()");return s.isOdd(b)}let h=f===void 0?(b,k)=>{try{return{isValid:!0,value:s.sqrt(s.div(b,k))}}catch{
return{isValid:!1,value:Ci}}}:f;if(!lw(s,i,i.Gx,i.Gy))throw new Error("bad curve params: generator point");let d=s.eql(i.a,s.neg(s.ONE))?b=>s.neg(b):s.eql(i.a,s.ONE)?b=>b:b=>s.mul(i.a,b);function m(b,k,M=!1){
let v=M?Qs:Ci;return wn("coordinate "+b,k,v,s.ORDER),k}function g(b){if(!(b instanceof p))throw new Error("EdwardsPoint expected")}class p{static BASE=new p(i.Gx,i.Gy,s.ONE,s.mul(i.Gx,i.Gy));static ZERO=new p(
s.ZERO,s.ONE,s.ONE,s.ZERO);static Fp=s;static Fn=o;X;Y;Z;T;constructor(k,M,v,F){this.X=m("x",k),this.Y=m("y",M),this.Z=m("z",v,!0),this.T=m("t",F),Object.freeze(this)}static CURVE(){return i}static fromAffine(k){
if(k instanceof p)throw new Error("extended point not allowed");let{x:M,y:v}=k||{};return m("x",M),m("y",v),new p(M,v,s.ONE,s.mul(M,v))}static fromBytes(k,M=!1){let v=s.BYTES,{a:F,d:G}=i;k=Wt(tt(k,v,"\
point")),Nt(M,"zip215");let z=Wt(k),W=k[v-1];z[v-1]=W&-129;let H=Ar(z),te=M?l:s.ORDER;wn("point.y",H,Ci,te);let Y=s.sqr(H),U=s.sub(Y,s.ONE),X=s.sub(s.mulN(G,Y),F),{isValid:O,value:L}=h(U,X);if(!O)throw new RangeError(
"bad point: invalid y coordinate");let D=u(L),V=(W&128)!==0;if(!M&&s.is0(L)&&V)throw new RangeError("bad point: x=0 and x_0=1");return V!==D&&(L=s.neg(L)),p.fromAffine({x:L,y:M?s.create(H):H})}static fromHex(k,M=!1){
return p.fromBytes(kh(k),M)}get x(){return this.toAffine().x}get y(){return this.toAffine().y}precompute(k=6,M=!0){return Nt(M,"isLazy"),y.setWindowSize(this,k),M||this.multiply(Ni),this}assertValidity(){
let k=this,{a:M,d:v}=i;if(k.is0())throw new RangeError("bad point: ZERO");let{X:F,Y:G,Z:z,T:W}=k,H=s.sqr(F),te=s.sqr(G),Y=s.sqr(z),U=s.sqr(Y),X=s.mul(H,M),O=s.mul(s.add(X,te),Y),L=s.add(U,s.mul(v,s.mul(
H,te)));if(!s.eql(O,L))throw new RangeError("bad point: equation left != right (1)");let D=s.mul(F,G),V=s.mul(z,W);if(!s.eql(D,V))throw new RangeError("bad point: equation left != right (2)")}equals(k){
g(k);let{X:M,Y:v,Z:F}=this,{X:G,Y:z,Z:W}=k,H=s.mul(M,W),te=s.mul(G,F),Y=s.mul(v,W),U=s.mul(z,F);return s.eql(H,te)&&s.eql(Y,U)}is0(){return this.equals(p.ZERO)}negate(){return new p(s.neg(this.X),this.
Y,this.Z,s.neg(this.T))}double(){let{X:k,Y:M,Z:v}=this,F=s.sqr(k),G=s.sqr(M),z=s.mul(s.sqr(v),Ni),W=d(F),H=s.addN(k,M),te=s.sub(s.subN(s.sqr(H),F),G),Y=s.addN(W,G),U=s.subN(Y,z),X=s.subN(W,G),O=s.mul(
te,U),L=s.mul(Y,X),D=s.mul(te,X),V=s.mul(U,Y);return new p(O,L,V,D)}add(k){g(k);let{d:M}=i,{X:v,Y:F,Z:G,T:z}=this,{X:W,Y:H,Z:te,T:Y}=k,U=s.mul(v,W),X=s.mul(F,H),O=s.mul(s.mulN(z,M),Y),L=s.mul(G,te),D=s.
sub(s.subN(s.mulN(s.addN(v,F),s.addN(W,H)),U),X),V=s.subN(L,O),Q=s.addN(L,O),se=s.sub(X,d(U)),re=s.mul(D,V),fe=s.mul(Q,se),Ne=s.mul(D,se),Ye=s.mul(V,Q);return new p(re,fe,Ye,Ne)}subtract(k){return g(k),
this.add(k.negate())}multiply(k){if(!o.isValidNot0(k))throw new RangeError("invalid scalar: expected 1 <= sc < curve.n");let{p:M,f:v}=y.mulSecret(this,k,a,w);return w([M,v])[0]}multiplyUnsafe(k){if(!o.
isValid(k))throw new RangeError("invalid scalar: expected 0 <= sc < curve.n");return k===Ci?p.ZERO:this.is0()||k===Qs?this:y.mulUnsafe(this,k,w)}isSmallOrder(){return this.clearCofactor().is0()}isTorsionFree(){
return y.mulUnsafe(this,i.n).is0()}toAffine(k){let M=this,v=k;if(v!=null&&typeof v!="bigint")throw new TypeError('"invertedZ" expected bigint, got type='+typeof v);let{X:F,Y:G,Z:z}=M,W=M.is0();v==null&&
(v=W?s.create(jh):s.inv(z));let H=s.mul(F,v),te=s.mul(G,v),Y=s.mul(z,v);if(W)return{x:s.ZERO,y:s.ONE};if(!s.eql(Y,s.ONE))throw new Error("invZ was invalid");return{x:H,y:te}}clearCofactor(){return a===
Qs?this:a===Ni?this.double():a===fw?this.double().double():a===jh?this.double().double().double():this.multiplyUnsafe(a)}toBytes(){let{x:k,y:M}=this.toAffine(),v=s.toBytes(M);return v[v.length-1]|=u(k)?
128:0,v}toHex(){return vh(this.toBytes())}toString(){return`<Point ${this.is0()?"ZERO":this.toHex()}>`}}let w=b=>Ph(p,b),y=new Li(p,c);return y.bits>=6&&p.BASE.precompute(6),Object.freeze(p.prototype),
Object.freeze(p),p}function $h(r,e,t={}){if(Js(r),typeof e!="function")throw new Error('"hash" function param is required');let n=e,s=t;Ht(s,{},{adjustScalarBytes:"function",randomBytes:"function",domain:"function",prehash:"\
function",zip215:"boolean",mapToCurve:"function",toMontgomery:"function",toMontgomerySecret:"function"});let o=Le(s,"prehash"),{BASE:i,Fp:a,Fn:c}=r;if(!c.isLE)throw new RangeError("eddsa: Fn must be l\
ittle-endian");let f=n.outputLen,l=2*a.BYTES;if(f!==void 0&&(Xs(f,"hash.outputLen"),f!==l))throw new Error(`hash.outputLen must be ${l}, got ${f}`);let u=Le(s,"randomBytes")??Gs,h=Le(s,"toMontgomery"),
d=Le(s,"toMontgomerySecret"),m=Le(s,"adjustScalarBytes"),g=m===void 0?O=>O:m,p=Le(s,"domain"),w=p===void 0?(O,L,D)=>{if(Nt(D,"phflag"),L.length||D)throw new Error("Contexts/pre-hash are not supported");
return O}:p;function y(O){return c.create(Ar(O))}function b(O){let L=H.secretKey;tt(O,H.secretKey,"secretKey");let D=tt(n(O),2*L,"hashedSecretKey"),V=g(D.slice(0,L)),Q=D.slice(L,2*L),se=y(V);return{head:V,
prefix:Q,scalar:se}}function k(O){let{head:L,prefix:D,scalar:V}=b(O),Q=i.multiply(V),se=Q.toBytes();return{head:L,prefix:D,scalar:V,point:Q,pointBytes:se}}function M(O){return k(O).pointBytes}function v(O=Uint8Array.
of(),...L){let D=Lf(...L);return y(n(w(D,tt(O,void 0,"context"),!!o)))}function F(O,L,D={}){Ht(D,{},{},"options"),O=Wt(tt(O,void 0,"message"));let V=Le(D,"context");V!==void 0&&(V=Wt(tt(V,void 0,"cont\
ext"))),o&&(O=o(O));let{prefix:Q,scalar:se,pointBytes:re}=k(L),fe=v(V,Q,O),Ne=i.multiply(fe).toBytes(),Ye=v(V,Ne,re,O),He=c.create(fe+Ye*se);if(!c.isValid(He))throw new Error("sign failed: invalid s");
let We=Lf(Ne,c.toBytes(He));return tt(We,H.signature,"result")}let G={zip215:Le(s,"zip215")};function z(O,L,D,V=G){Ht(V);let Q=Le(V,"context"),se=Le(V,"zip215"),re=se===void 0?!!G.zip215:se,fe=H.signature;
O=Wt(tt(O,fe,"signature")),L=tt(L,void 0,"message"),D=Wt(tt(D,H.publicKey,"publicKey")),re!==void 0&&Nt(re,"zip215"),w(Uint8Array.of(),Q===void 0?Uint8Array.of():tt(Q,void 0,"context"),!!o),o&&(L=o(L));
let Ne=fe/2,Ye=O.subarray(0,Ne),He=Ar(O.subarray(Ne,fe)),We,it,Je;try{We=r.fromBytes(D,re),it=r.fromBytes(Ye,re),Je=i.multiplyUnsafe(He)}catch{return!1}if(!re&&We.isSmallOrder())return!1;let Mt=v(Q,Ye,
D,L);return it.add(We.multiplyUnsafe(Mt)).subtract(Je).clearCofactor().is0()}let W=a.BYTES,H={secretKey:W,publicKey:W,signature:2*W,seed:W};function te(O){return O=O===void 0?u(H.seed):O,tt(O,H.seed,"\
seed")}function Y(O){return Vs(O)&&O.length===H.secretKey}function U(O,L){L!==void 0&&Nt(L,"zip215");try{return!!r.fromBytes(O,L===void 0?G.zip215:L)}catch{return!1}}let X={getExtendedPublicKey:k,randomSecretKey:te,
isValidSecretKey:Y,isValidPublicKey:U,toMontgomery(O){if(h===void 0)throw new Error("Montgomery conversion is not supported for this curve");return h(r.fromBytes(O))},toMontgomerySecret(O){if(d===void 0)
throw new Error("Montgomery conversion is not supported for this curve");return d(O)}};return Object.freeze(H),Object.freeze(X),Object.freeze({keygen:Bi(te,M),getPublicKey:M,sign:F,verify:z,utils:X,Point:r,
lengths:H})}var xn=BigInt(0),Ut=BigInt(1),Hi=BigInt(2);function Kh(r,e){return r+e-(e>>Ut<<Ut)}function uw(r){let e=BigInt(6)*r;return(t,n,s)=>{let o=n+s,a=((e+s-n)*t+n)%r;return{x_2:a,x_3:o-a}}}function hw(r){Ht(r,{P:"bigint",type:"string",adjustScalarBytes:"function",powPminus2:"function"},{randomBytes:"function",scalarMultBase:"function"});let e=r;return Object.freeze({...e,P:e.P,type:e.type,
adjustScalarBytes:e.adjustScalarBytes,powPminus2:e.powPminus2,randomBytes:Le(e,"randomBytes"),scalarMultBase:Le(e,"scalarMultBase")})}function Wh(r){let e=hw(r),{P:t,type:n,adjustScalarBytes:s,powPminus2:o,
randomBytes:i}=e,a=e.scalarMultBase,c=n==="x25519";if(!c&&n!=="x448")throw new Error("invalid type");let f=i===void 0?Gs:i,l=c?255:448,u=uw(t),h=c?32:56,d=BigInt(c?9:5),m=BigInt(c?121665:39081),g=c?Hi**
BigInt(254):Hi**BigInt(447),p=c?BigInt(8)*(Hi**BigInt(251)-Ut):BigInt(4)*(Hi**BigInt(445)-Ut),w=g+p+Ut,y=O=>Pe(O,t),b=k(d);function k(O){return Ri(y(O),h)}function M(O){let L=Wt(tt(O,h,"uCoordinate"));
return c&&(L[31]&=127),y(Ar(L))}function v(O){return Ar(s(Wt(tt(O,h,"scalar"))))}let F=new Set(c?[xn,Ut,t-Ut,BigInt("325606250916557431795983626356110631294008115727848805560023387167927233504"),BigInt(
"39382357235489614581723060781553021112529911719440698176882885853963445705823")]:[xn,Ut,t-Ut]);function G(O,L){let D=M(L);if(F.has(D))throw new Error("invalid private or public key received");let V=te(
D,v(O));if(V===xn)throw new Error("invalid private or public key received");return k(V)}function z(O){if(a===void 0)return G(O,b);let L=v(O);wn("scalar",L,g,w);let D=y(a(L));if(D===xn)throw new Error(
"invalid private or public key received");return k(D)}let W=z,H=G;function te(O,L){wn("u",O,xn,t),wn("scalar",L,g,w);let D=L,V=t+O,Q=Ut,se=xn,re=O,fe=Ut,Ne=D^D>>Ut;for(let We=BigInt(l-1);We>=xn;We--){
let it=Kh(t,Ne>>We);({x_2:Q,x_3:re}=u(it,Q,re)),{x_2:se,x_3:fe}=u(it,se,fe);let Je=Q+se,Mt=y(Je*Je),br=Q-se,Dr=y(br*br),ln=Mt-Dr,Dn=re+fe,Fn=re-fe,jn=y(Fn*Je),qn=y(Dn*br),$n=jn+qn,Kn=jn-qn;re=y($n*$n),
fe=y(V*y(Kn*Kn)),Q=y(Mt*Dr),se=y(ln*(Mt+y(m*ln)))}let Ye=Kh(t,D);({x_2:Q,x_3:re}=u(Ye,Q,re)),{x_2:se,x_3:fe}=u(Ye,se,fe);let He=o(se);return y(Q*He)}let Y={secretKey:h,publicKey:h,seed:h},U=O=>(O=O===
void 0?f(h):O,tt(O,Y.seed,"seed"),O),X={randomSecretKey:U};return Object.freeze(Y),Object.freeze(X),Object.freeze({keygen:Bi(U,W),getSharedSecret:H,getPublicKey:W,scalarMult:G,scalarMultBase:z,utils:X,
GuBytes:b.slice(),lengths:Y})}var zh=BigInt(0),qf=BigInt(1),Vh=BigInt(2),dw=BigInt(3),pw=BigInt(5),mw=BigInt(8),Pi=BigInt("0x7fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffed"),gw={p:Pi,n:BigInt("0x10000000000000000\
00000000000000014def9dea2f79cd65812631a5cf5d3ed"),h:mw,a:BigInt("0x7fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffec"),d:BigInt("0x52036cee2b6ffe738cc740797779e89800700a4d4141d8ab75eb4d\
ca135978a3"),Gx:BigInt("0x216936d3cd6e53fec0a4e231fdd6dc5c692cc7609525a7b2c9562d608f25d51a"),Gy:BigInt("0x6666666666666666666666666666666666666666666666666666666666666658")};function Yh(r){let e=BigInt(
10),t=BigInt(20),n=BigInt(40),s=BigInt(80),o=Pi,a=r*r%o*r%o,c=Pt(a,Vh,o)*a%o,f=Pt(c,qf,o)*r%o,l=Pt(f,pw,o)*f%o,u=Pt(l,e,o)*l%o,h=Pt(u,t,o)*u%o,d=Pt(h,n,o)*h%o,m=Pt(d,s,o)*d%o,g=Pt(m,s,o)*d%o,p=Pt(g,e,
o)*l%o;return{pow_p_5_8:Pt(p,Vh,o)*r%o,b2:a}}function $f(r){return r[0]&=248,r[31]&=127,r[31]|=64,r}var Gh=BigInt("19681161376707505956807079304988542015446066515923890162744021073123829784752");function ww(r,e){
let t=Pi,n=Pe(e*e*e,t),s=Pe(n*n*e,t),o=Yh(r*s).pow_p_5_8,i=Pe(r*n*o,t),a=Pe(e*i*i,t),c=i,f=Pe(i*Gh,t),l=a===r,u=a===Pe(-r,t),h=a===Pe(-r*Gh,t);return l&&(i=c),(u||h)&&(i=f),Bh(i,t)&&(i=Pe(-i,t)),{isValid:l||
u,value:i}}var eo=qh(gw,{uvRatio:ww}),Xh=eo.Fp;function yw(r){let{y:e}=r;return Xh.toBytes(Xh.div(qf+e,qf-e))}function xw(r){let e=eo.Fp.BYTES;return Lt(r,e),$f(nf(r.subarray(0,e))).slice(0,e)}function bw(r){return $h(eo,nf,Object.assign({adjustScalarBytes:$f,toMontgomery:yw,toMontgomerySecret:xw,zip215:!0},r))}var bn=bw({});var Zh=(()=>{let r=Pi,e=t=>{let{pow_p_5_8:n,b2:s}=Yh(t);return Pe(Pt(n,dw,r)*s,r)};return Wh({P:r,type:"x25519",powPminus2:e,adjustScalarBytes:$f,scalarMultBase:t=>{let n=Pe(t,eo.Fn.ORDER);if(n===zh)return zh;
let s=eo.BASE.multiply(n);return Pe((s.Z+s.Y)*e(Pe(s.Z-s.Y,r)),r)}})})();var Jh=Object.freeze(["0100000000000000000000000000000000000000000000000000000000000000","c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a","0000000000000000000000000000000000000000000\
000000000000000000080","26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05","ecffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f","26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3\
c63339b13802886d53fc85","0000000000000000000000000000000000000000000000000000000000000000","c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac03fa"]);var vw=or("guildhall\0"),kw=Fe("302e020100300506032b657004220420");function Qh(r){return`${r.slice(0,62)}${Number.parseInt(r.slice(62),16)&127}`.toLowerCase()}var Ew=new Set([...Jh,`ed${"ff".repeat(31)}`,
`ee${"ff".repeat(31)}`].map(Qh));function ed(r){return Ew.has(Qh(r))}function Kf(r){return Rt(vw,Fe(r))}function zt(r){return ze(Wn(r))}var xt=class{#e;#t;public;constructor(e=zt(32)){this.#e=Fe(e.trim());
let t=Rt(kw,Lt(this.#e,32));this.#t=Yn?.createPrivateKey({key:t,format:"der",type:"pkcs8"});let n=this.#t?.export({format:"jwk"}).x;this.public=ze(n?Buffer.from(n,"base64url"):bn.getPublicKey(this.#e))}exportSeed(){
return ze(this.#e)}sign(e){let t=Kf(e);return ze((this.#t&&Yn?.sign(null,t,this.#t))??bn.sign(t,this.#e))}signed(e,t){return{value:t,signature:this.sign(e(t))}}};function St(r,e,t){if(ed(r))return!1;let[
n,s,o]=[Fe(r),Kf(e),Fe(t)];try{let i=()=>({kty:"OKP",crv:"Ed25519",x:Buffer.from(n).toString("base64url")});return Yn?.verify(null,s,{key:i(),format:"jwk"},o)?!0:bn.verify(o,s,n,{zip215:!0})}catch{return!1}}
async function Ui(r){let e=new Map,t=async([s,o,i])=>{let{subtle:a}=globalThis.crypto;e.has(s)||e.set(s,a.importKey("raw",Fe(s),"Ed25519",!1,["verify"]));let c=await e.get(s);return!ed(s)&&a.verify("E\
d25519",c,Fe(i),Kf(o))},n=await Promise.all(r.map(s=>t(s).catch(()=>!1)));return r.every((s,o)=>n[o]||St(...s))}function bt(r,e,{value:t,signature:n}){return St(r,e(t),n)}var Wf=200,Sw=2048,Di=20,Fi=R({stream:Fr(8),next:N,time:I});function vn(...r){let e=r.flat().sort((n,s)=>Number(n.next-s.next)||n.time-s.time);return[...new Map(e.map(n=>[n.stream,n])).values()].sort(
(n,s)=>s.time-n.time||(n.stream<s.stream?-1:1)).slice(0,Sw)}function ji(r){return r.slice(0,16)}function zf(r,e){let t=vn(e,r).slice(0,Wf);return t.every(n=>r.includes(n))?null:t}function td(r){let e=new Uint8Array(
Wf*Di);for(let[t,n]of r.entries())e.set(ne(Fi,n),t*Di);return e}function rd(r){return Array.from({length:Wf},(t,n)=>je(Fi,r.subarray(n*Di,(n+1)*Di))).filter(({next:t})=>t>0n)}function nd(r){return r instanceof Uint8Array||ArrayBuffer.isView(r)&&r.constructor.name==="Uint8Array"&&"BYTES_PER_ELEMENT"in r&&r.BYTES_PER_ELEMENT===1}var qi=r=>r?`"${r}" `:"";function rs(r,e=""){if(typeof r!="number")throw new TypeError(qi(e)+"expected number, got "+typeof r);if(!Number.isSafeInteger(r)||r<0)throw new RangeError(qi(e)+"expected integer >= 0, got "+r);return r}function sd(r,e=""){if(typeof r!="boolean")throw new TypeError(qi(e)+"expected boolean, got type="+typeof r);return r}function to(r,e,t=""){if(nd(r)&&(e===void 0||r.length===e))return r;e!==void 0&&rs(
e,"length");let n=nd(r),s=e!==void 0?` of length ${e}`:"",o=n?`length=${r.length}`:`type=${typeof r}`,i=qi(t)+"expected Uint8Array"+s+", got "+o;throw n?new RangeError(i):new TypeError(i)}function Vf(r,e=!0){if(e!==!0&&e!==!1)throw new TypeError('"checkFinished" expected boolean, got type='+typeof e);if(r.destroyed)throw new Error("hash was destroyed");if(e&&r.finished)throw new Error(
"digest() was already called")}function od(r,e){to(r,void 0,"output");let t=e.outputLen;if(!(r.length>=t))throw new RangeError('"output" expected length >= '+t)}function Gf(r){return new DataView(r.buffer,r.byteOffset,r.byteLength)}function id(r,e,t,n=!1){let s=Uint8Array.prototype,o=Object.getPrototypeOf,i=ArrayBuffer.isView,a=Object.prototype.hasOwnProperty,c=Object.getOwnPropertyDescriptor(o(s),Symbol.toStringTag).get;return Object.
freeze(Object.assign((l,u)=>n&&u!==void 0||!i(l)||o(l)!==s||c.call(l)!=="Uint8Array"||a.call(l,"length")||a.call(l,"buffer")||a.call(l,"byteOffset")||a.call(l,"byteLength")||l.length>e?r(l,u):t(l,l.length),
r))}function Aw(r,e,t){let n=e(void 0);return r.outputLen=n.outputLen,r.blockLen=n.blockLen,r.canXOF=n.canXOF,r.create=s=>e(s),t&&Object.assign(r,t),Object.freeze(r)}function ad(r,e){return Aw((n,s)=>{
let o=r(s);try{return o.update(n).digest()}catch(i){throw o.destroy(),i}},r,e)}var cd=r=>({oid:Uint8Array.from([6,9,96,134,72,1,101,3,4,2,r])});var Ow=r=>r/2**32|0,Mw=r=>r>>>0;function fd(r,e,t,n){let s=Ow(t),o=Mw(t);r.setUint32(e,n?o:s,n),r.setUint32(e+4,n?s:o,n)}var $i=class{blockLen;outputLen;canXOF=!1;padOffset;isLE;buffer;view;finished=!1;length=0;pos=0;destroyed=!1;constructor(e,t,n,s){rs(e,"blockLen"),rs(t,"outputLen"),rs(n,"padOffset"),sd(s,"isLE"),this.
blockLen=e,this.outputLen=t,this.padOffset=n,this.isLE=s,this.buffer=new Uint8Array(e),this.view=Gf(this.buffer)}update(e){Vf(this),to(e);let{view:t,buffer:n,blockLen:s}=this,o=e.length,i=!1;for(let a=0;a<
o;){let c=Math.min(s-this.pos,o-a);if(c===s){if(o-a<2*s&&e.byteLength-a>=s){n.set(o===s?e:e.subarray(a,a+s)),this.process(t,0),n.fill(0),a+=s,i=!0;continue}let f=Gf(e);for(;s<=o-a;a+=s)this.process(f,
a);i=!0;continue}n.set(a===0&&c===o?e:e.subarray(a,a+c),this.pos),this.pos+=c,a+=c,this.pos===s&&(this.process(t,0),this.pos=0,i=!0)}return this.length+=e.length,i&&this.roundClean(),this}digestInto(e){
Vf(this),od(e,this),this.finished=!0;let{buffer:t,view:n,blockLen:s,isLE:o}=this,{pos:i}=this;t[i++]=128,t.fill(0,i),this.padOffset>s-i&&(this.process(n,0),t.fill(0)),fd(n,s-8,this.length*8,o),this.process(
n,0),this.roundClean();let a=this.outputLen,c=a/4,f=this.get();if(a%4||c>f.length)throw new Error("invalid outputLen");for(let l=0,u=0;l<c;l++,u+=4){let h=f[l];o?(e[u]=h,e[u+1]=h>>>8,e[u+2]=h>>>16,e[u+
3]=h>>>24):(e[u]=h>>>24,e[u+1]=h>>>16,e[u+2]=h>>>8,e[u+3]=h)}}digest(){let{buffer:e,outputLen:t}=this;this.digestInto(e);let n=e.slice(0,t);return this.destroy(),n}_cloneIntoMeta(e){let{buffer:t,length:n,
finished:s,destroyed:o,pos:i}=this;return e.destroyed=o,e.finished=s,e.length=n,e.pos=i,i&&e.buffer.set(t),e}clone(){return this._cloneInto()}};function Xf(r,e,t){let n=0;for(let s=2,o=0;o<r.length;s++){
let i=2;for(;s%i;)i++;if(i===s){let a=e(s)%1*4294967296|0;r[o++]=a,n=(n<<5)-n+a|0}}if(n!==t)throw new Error("invalid SHA2 constants");return r}var Yf=Xf(new Uint32Array(8),Math.sqrt,-1516613119);var ld=Xf(new Int32Array(64),Math.cbrt,-366505483),Ki=new Int32Array(new ArrayBuffer(64)),Zf=!1;function Rw(r,e,t){r[e]=t>>>24,r[e+1]=t>>>16,r[e+2]=t>>>8,r[e+3]=t}var Tw=new Int32Array(8);function ud(r,e){
let t=r[0],n=r[1],s=r[2],o=r[3],i=r[4],a=r[5],c=r[6],f=r[7],l=0,u=0;for(let h=0;h<64;h+=2){let d=h&15,m=e[d];if(h>=16){let w=e[d+1&15],y=e[d+14&15];m=(m+((w>>>7|w<<25)^(w>>>18|w<<14)^w>>>3)|0)+(e[d+9&
15]+((y>>>17|y<<15)^(y>>>19|y<<13)^y>>>10)|0)|0,e[d]=m}l=((f+ld[h]|0)+m|0)+(c^i&(a^c))|0,l=l+((i>>>6|i<<26)^(i>>>11|i<<21)^(i>>>25|i<<7))|0,u=((t>>>2|t<<30)^(t>>>13|t<<19)^(t>>>22|t<<10))+(t&n^s&(t^n))|
0,f=c,c=a,a=i,i=o+l|0,o=s,s=n,n=t,t=l+u|0;let g=h+1&15,p=e[g];if(h>=16){let w=e[g+1&15],y=e[g+14&15];p=(p+((w>>>7|w<<25)^(w>>>18|w<<14)^w>>>3)|0)+(e[g+9&15]+((y>>>17|y<<15)^(y>>>19|y<<13)^y>>>10)|0)|0,
e[g]=p}l=((f+ld[h+1]|0)+p|0)+(c^i&(a^c))|0,l=l+((i>>>6|i<<26)^(i>>>11|i<<21)^(i>>>25|i<<7))|0,u=((t>>>2|t<<30)^(t>>>13|t<<19)^(t>>>22|t<<10))+(t&n^s&(t^n))|0,f=c,c=a,a=i,i=o+l|0,o=s,s=n,n=t,t=l+u|0}r[0]=
t+r[0]|0,r[1]=n+r[1]|0,r[2]=s+r[2]|0,r[3]=o+r[3]|0,r[4]=i+r[4]|0,r[5]=a+r[5]|0,r[6]=c+r[6]|0,r[7]=f+r[7]|0}function Iw(r,e,t,n,s,o){o.set(t);for(let a=0;;a+=64){let c=Math.min(64,Math.max(0,e-a)),f=0;
for(;f+4<=c;f+=4){let d=a+f;s[f>>>2]=r[d]<<24|r[d+1]<<16|r[d+2]<<8|r[d+3]}for(let d=f>>>2;d<16;d++)s[d]=0;let l=0,u=24;for(;f<c;f++,u-=8)l|=r[a+f]<<u;e>=a&&c<64&&(s[f>>>2]=l|128<<u);let h=e-a<56;if(h&&
(s[15]=e*8),ud(o,s),h)break}let i=new Uint8Array(n);for(let a=0;a<n;a+=4)Rw(i,a,o[a>>>2]);return i}function _w(r,e,t,n){let s=!Zf,o=s?Ki:new Int32Array(16),i=s?Tw:new Int32Array(8);s&&(Zf=!0);try{return Iw(
r,e,t,n,o,i)}finally{for(let a=0;a<16;a++)o[a]=0;for(let a=0;a<8;a++)i[a]=0;s&&(Zf=!1)}}function Lw(r,e){let t=r.outputLen;return id(r,119,(n,s)=>_w(n,s,e,t))}var Jf=class extends $i{S;constructor(e,t){
super(64,e,8,!1);let n=new Int32Array(8);n.set(t),this.S=n}get(){return this.S}_cloneInto(e){return(e||=new this.constructor).S.set(this.S),this._cloneIntoMeta(e)}process(e,t){for(let n=0;n<16;n++,t+=
4)Ki[n]=e.getInt32(t,!1);ud(this.S,Ki)}roundClean(){for(let e=0;e<16;e++)Ki[e]=0}destroy(){this.destroyed=!0,this.buffer.fill(0);for(let e=0;e<8;e++)this.S[e]=0}},Qf=class extends Jf{constructor(){super(
32,Yf)}};var hd=Lw(ad(()=>new Qf,cd(1)),Yf);var Bw=r=>r[0]==="\u3042\u3044\u3053\u304F\u3057\u3093";function dd(r){for(let e=0;e<r.length;e++){let t=r.charCodeAt(e);if(t>=55296&&t<=56319){if(e+1>=r.length)return!1;let n=r.charCodeAt(++e);if(n<56320||
n>57343)return!1}else if(t>=56320&&t<=57343)return!1}return!0}function Cw(r){if(typeof r!="string")throw new TypeError("invalid mnemonic type: "+typeof r);if(!dd(r))throw new TypeError("expected well-\
formed Unicode string");return r.normalize("NFKD")}function Nw(r){let e=Cw(r),t=e.split(" ");if(![12,15,18,21,24].includes(t.length))throw new Error("Invalid mnemonic");return{nfkd:e,words:t}}function pd(r){
if(to(r),![16,20,24,28,32].includes(r.length))throw new RangeError("invalid entropy length")}var md=r=>{let e=8-r.length/4;return hd(r)[0]>>e<<e};function gd(r){if(!Array.isArray(r)||r.length!==2048||typeof r[0]!="string")throw new TypeError("Wordlist: expected array of 2048 strings");r.forEach(
e=>{if(typeof e!="string")throw new TypeError("wordlist: non-string element: "+e);if(!dd(e))throw new TypeError("wordlist: expected well-formed Unicode string")})}function Hw(r,e){gd(e);let t=new Uint8Array(
r.length+1);t.set(r),t[r.length]=md(r);let n=[],s=0,o=0;for(let i of t)s=s<<8|i,o+=8,o>=11&&(o-=11,n.push(e[s>>>o&2047]),s&=(1<<o)-1);return n}function Pw(r,e){gd(e);let t=r.length/3*4,n=new Uint8Array(
t+1),s=0,o=0,i=0;for(let c of r){let f=e.indexOf(c);if(f===-1)throw new Error("Unknown word: "+c);for(s=s<<11|f,o+=11;o>=8;)o-=8,n[i++]=s>>>o&255;s&=(1<<o)-1}o>0&&(n[i]=s<<8-o);let a=n.subarray(0,t);if(n[t]!==
md(a))throw new Error("Invalid checksum");return Uint8Array.from(a)}function el(r,e){let{words:t}=Nw(r),n=Pw(t,e);return pd(n),n}function wd(r,e){return pd(r),Hw(r,e).join(Bw(e)?"\u3000":" ")}function yd(r,e){
try{el(r,e)}catch{return!1}return!0}var ro=Object.freeze(`abandon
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
`));var no=12,Uw=4,Dw=/\u00ad|\u200c|\u200d|\u2060/g;function Wi(r){return(r.match(/[a-zA-Z]+/g)??[]).map(e=>e.toLowerCase())}function xd(r){return ro.find(e=>e===r||r.length>=Uw&&e.startsWith(r))}function Fw(r){
return r.split(/[\r\n]/).map(t=>t.slice(t.lastIndexOf(":")+1)).filter(t=>Wi(t).length>0&&Wi(t).every(xd)).join(`
`)}var ns=class extends Error{name="PhraseError"},fr=class r{#e;constructor(e){this.#e=ze(e)}static random(e){return new r(Wn(16).map((t,n)=>n<15?t:t&-2|Number(e)))}static parse(e){let t=e.normalize("\
NFKD").replace(Dw,""),n=Wi(t).length,s=n>no?Fw(t):t,o=Wi(s);if(o.length!==no)throw new ns(`a recovery phrase has ${no} words, and this has ${n}`);let i=(s.match(/[0-9]+/g)??[]).map(Number),a=o.flatMap(
(f,l)=>o[i.indexOf(l+1)]??[]),c=(i.length===no&&a.length===no?a:o).map((f,l)=>{let u=xd(f);if(!u)throw new ns(`word ${l+1} is not one that a recovery phrase can have; check its spelling`);return u});if(!yd(
c.join(" "),ro))throw new ns("a word of the recovery phrase is wrong, or two have changed places");return new r(el(c.join(" "),ro))}words(){return wd(Fe(this.#e),ro)}get isAdded(){return Number.parseInt(
this.#e.slice(-1),16)%2===1}recovery(){return new xt(E.recoverySeed(this.#e))}signing(e){return new xt(E.signingSeed([this.#e,e]))}};var bd=R({first:S,signing:S,certificate:P(Ct),escrow:P(hf)}),jw={NeedsPhrase:"this takes your recovery key; give your recovery phrase",OtherPhrase:"that is not this user's recovery phrase; check the w\
ords, and whose they are",NeedsHome:"this phrase was added to an earlier key, which your home keeps; name your home",NoAccount:"that home has no account for this phrase; check the words and the home",
OtherRecovery:"you have a recovery key already; it cannot be changed",Outdated:"your home knows a later key of yours, or another recovery key; restore this device from your phrase",Exhausted:"the key \
has been replaced too often; make a new identity"},ft=class extends Error{failure;name="KeyError";constructor(e){super(jw[e]),this.failure=e}};function zi(r){return yh(Fe(E.sealingKey(r.exportSeed())),
new Uint8Array(12))}function vd(r,e,t){return{number:e,bytes:zi(t).encrypt(ne(uf,r))}}function kd({bytes:r},e){try{return[je(uf,zi(e).decrypt(r))]}catch{return[]}}var Vt=class r{phrase;#e;#t;first;public;certificate;constructor(e,t){
this.phrase=t,this.#e=e,this.first=new xt(e.first),this.#t=e.signing===e.first?this.first:new xt(e.signing),this.public=this.first.public,this.certificate=e.certificate}static generate(){return r.restore(
fr.random(!1),null)}static import(e){let t=e.trim(),n=t.length===64;return new r(n?{first:t,signing:t,certificate:null,escrow:null}:je(bd,Fe(t)),null)}static restore(e,t){let n=e.recovery(),s=t?.notes.
flatMap(a=>kd(a,n)).find(a=>a.kind==="First"),o=e.isAdded?s&&new xt(s.value):e.signing(0);if(!o)throw new ft(t?"NoAccount":"NeedsHome");let i=r.of(o,e,t?.certificate.number??0);if(t&&t.certificate.signature!==
i.certificate?.signature)throw new ft("NoAccount");return i}static of(e,t,n){let[s,o,i]=[e.public,t.recovery(),n===0?e:t.signing(n)],a={recovery:o.public,appointment:e.sign(E.appointment([s,o.public])),
number:n,key:i.public,signature:o.sign(E.certificate({user:s,number:n,key:i.public}))},c=t.isAdded?vd({kind:"First",value:e.exportSeed()},null,o):null;return new r({first:e.exportSeed(),signing:i.exportSeed(),
certificate:a,escrow:c},t)}export(){return ze(ne(bd,this.#e))}withRecovery(){if(this.certificate)throw new ft("OtherRecovery");return r.of(this.first,fr.random(!0),0)}unlocked(e){if(e.recovery().public!==
this.certificate?.recovery)throw new ft("OtherPhrase");return new r(this.#e,e)}replacement(e){if(!this.phrase)throw new ft("NeedsPhrase");let t=Math.max(e,this.keys.number)+1;if(t>=2**32)throw new ft(
"Exhausted");return r.of(this.first,this.phrase,t)}get keys(){let{certificate:e}=this;return{recovery:e&&E.appointment([this.public,e.recovery]).slice(0,32),number:e?.number??0}}get credential(){return this.
certificate?.number?this.certificate:null}signerOf({kind:e},t){if(this.credential)return{kind:"Certified",value:this.credential};let n=t&&(e==="Create"||e==="Join")&&this.keys.recovery;return n?{kind:"\
Appointing",value:n}:{kind:"First"}}sign(e){return this.#t.sign(e)}signed(e,t){return this.#t.signed(e,t)}vault(e){let{certificate:t,escrow:n}=this.#e;if(!t)return null;let s=e.map(o=>vd(o,t.number,this.#t));
return{user:this.public,certificate:t,notes:n?[n,...s]:s,groups:[],markers:null}}sealMarkers(e){return zi(this.#t).encrypt(td(e))}openMarkers(e){try{return rd(zi(this.#t).decrypt(e))}catch{return[]}}open(e){
return e.notes.flatMap(t=>{let n=t.number===0?this.first:t.number&&this.phrase?.signing(t.number);return n?kd(t,n):[]})}};var A={vaultNotes:1024,noteBytes:512,frameBytes:48<<20,deadlineS:300,bodyBytes:61440,format1BodyBytes:32768,labelBytes:64,streamNameBytes:200,valueBytes:1024,keys:128,keysBytes:8192,purgeRanges:256,purgePositions:1024,
slowS:86400,entries:256,offers:256,pageOthers:64,namedUsers:1024,pagesWeight:2<<20,slots:4096,ownSlots:1024,records:1024,overruledBytes:16384,handedRecords:32,mandateHeads:4096,mandateStatements:64,mandateHomes:4,
hints:8,addresses:8,addressBytes:255,pasteBytes:65536,firstStatusMs:150,statusPeriodMs:1e3,idleStatusPeriodMs:3e4,idleStatusRepeatMs:6e3};function Xe(r,e){return r.length<=e&&or(r).length<=e}function ss(r,e=zn){
let t=e===jr?A.format1BodyBytes:A.bodyBytes;switch(r.kind){case"Message":return Xe(r.content_type,A.labelBytes)&&r.body.length<=t;case"Create":return Xe(r.name,A.streamNameBytes)&&Xe(r.profile.name,A.
labelBytes);case"Join":return Xe(r.profile.name,A.labelBytes);case"SetProfile":return Xe(r.value.name,A.labelBytes);case"SetName":return Xe(r.value,A.labelBytes);case"Set":return qw(r.value);case"Purg\
e":return r.ranges.length<=A.purgeRanges;default:return!0}}function qw(r){switch(r.kind){case"Name":return Xe(r.value,A.streamNameBytes);case"Topic":return Xe(r.value,A.valueBytes);case"Rule":return r.
value.kind!=="SlowS"||r.value.value<=A.slowS;case"Key":return Xe(r.name,A.labelBytes)&&(r.value?.length??0)<=A.valueBytes;default:return!0}}function Ed(r){let e=[...r].reduce((t,[n,s])=>t+or(n).length+
s.length,0);return r.size<=A.keys&&e<=A.keysBytes}var $w=r=>Object.freeze(r());function Kw(r){return r instanceof Uint8Array||ArrayBuffer.isView(r)&&r.constructor.name==="Uint8Array"&&"BYTES_PER_ELEMENT"in r&&r.BYTES_PER_ELEMENT===1}function Ww(r){if(!Kw(
r))throw new TypeError("Uint8Array expected")}function zw(r,e){if(typeof e!="string")throw new TypeError(`${r}: string expected`);return!0}function Vw(r,e="number"){if(typeof r!="number")throw new TypeError(`${e}: expected number, got ${typeof r}`);
if(!Number.isSafeInteger(r))throw new RangeError(`${e}: expected safe integer, got ${r}`)}function Gw(...r){let e=o=>o,t=(o,i)=>a=>o(i(a)),n=r.map(o=>o.encode).reduceRight(t,e),s=r.map(o=>o.decode).reduce(t,e);return{encode:n,decode:s}}function Xw(...r){return Gw(...r)}var Yw=(()=>{let r=[];for(let e=0;e<40;e++)r.push(2**e);return r})();var Sd=(()=>{try{let r=new TextDecoder;return r.decode(Uint8Array.of(65,48,43,127))==="A0+\x7F"?r:void 0}catch{return}})(),tl=8192;function Zw(r){let e=r.length;if(Sd!==void 0&&e>=12)return Sd.decode(
r);if(e<=tl)return String.fromCharCode.apply(null,r);let t="";for(let n=0;n<e;n+=tl)t+=String.fromCharCode.apply(null,r.subarray(n,n+tl));return t}function Jw(r){if(Vw(r),r<=0||r>8)throw new RangeError(
"radix2: bits should be in (0..8]");let e=Yw[r]-1;return{encode:t=>{Ww(t);let n=t.length,s=new Uint8Array(Math.ceil(n*8/r)),o=0,i=0,a=0;for(let c=0;c<n;)for(c+2<n?(o=o<<24|t[c]<<16|t[c+1]<<8|t[c+2],i+=
24,c+=3):(o=(o<<8|t[c])&65535,i+=8,c++);i-=r,s[a++]=o>>i&e,!(i<r););return i>0&&(s[a]=o<<r-i&e),s},decode:t=>{let n=t.length,s=new Uint8Array(Math.floor(n*r/8)),o=0,i=0,a=0;for(let c=0;c<n;c++)for(o=(o<<
r|t[c])&65535,i+=r;i>=8;i-=8)s[a++]=o>>i-8&255;if(o=o<<8-i&255,i>=r)throw new Error("Excess padding");if(o>0)throw new Error(`Non-zero padding: ${o}`);return s}}}function Qw(r,e){let t=r.length;if(t>128)
throw new Error("alphabet: max 128 letters");let n=new Uint8Array(t),s=new Int8Array(128).fill(-1);for(let o=0;o<t;o++){let i=r.charCodeAt(o);if(r.codePointAt(o)!==i||i>127)throw new Error("alphabet: \
single-char ASCII letters only");n[o]=i,s[i]=o}if(e!==void 0)for(let o of Object.keys(e)){let i=o.charCodeAt(0),a=s[e[o].charCodeAt(0)];if(o.length!==1||i>127||a===void 0||a===-1)throw new Error(`alph\
abet: invalid alias ${o}`);s[i]=a}return{encode:o=>{let i=new Uint8Array(o.length);for(let a=0;a<o.length;a++){let c=o[a],f=n[c];if(f===void 0)throw new Error(`alphabet.encode: invalid digit ${c}`);i[a]=
f}return Zw(i)},decode:o=>{zw("decode",o);let i=o.length,a=new Uint8Array(i);for(let c=0;c<i;c++){let f=o.charCodeAt(c),l=f<128?s[f]:-1;if(l===-1)throw new Error(`Unknown letter "${o[c]}". Allowed: ${r}`);
a[c]=l}return a}}}var os=$w(()=>Xw(Jw(6),Qw("ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789-_")));var ey=R({group:S,tenure:I,hints:T(Ve),invites:T(ye(S,S))}),Ad=ye(ht,ey),ty=[1,2,3],Vi="guildhall:",Od=4,ry={Scheme:`this is not an invite: an invite starts with "${Vi}"`,Damaged:"this invite is cut s\
hort or mistyped: copy it again",Version:"this invite is for another version of Guildhall",TooLarge:"this invite is beyond the limits of one"},Or=class extends Error{failure;name="LinkError";constructor(e){
super(ry[e]),this.failure=e}};function Md(r){return os.encode(Rt(r,Fe(E.link(r)).subarray(0,Od)))}function Gi(r){let{last:e,web:t=null}=r,n=e?[ne(S,e),...t===null?[]:[ne(we,t)]]:[];return Vi+Md(Rt(ne(
Ad,[1+n.length,r]),...n))}function Jr(r){if(!Xe(r,A.pasteBytes))throw new Or("TooLarge");let e=r.split(new RegExp(Vi,"i"));if(e.length<2)throw new Or("Scheme");for(let t of e.slice(1).reverse()){let n=ny(
t);if(n)return n}throw new Or("Damaged")}function ny(r){let e=r.replace(/[^\w-]/g,""),n=os.decode(e.padEnd(4*Math.ceil(e.length/4),"A")).subarray(0,Math.floor(e.length*6/8)),s=n.subarray(0,-Od);if(s.length>
0&&!ty.includes(s[0]??0)&&Md(s)===e)throw new Or("Version");let o=sy(n);if(!o||!(Vi+e).startsWith(Gi(o)))return null;if(o.hints.length>A.hints||!o.hints.every(Gt)||o.invites.length>A.entries)throw new Or(
"TooLarge");if(!Xe(o.web??"",A.addressBytes))throw new Or("TooLarge");return o}function sy(r){try{let e=new Bt(r),[t,n]=Ad.read(e);return{...n,last:t===1?null:S.read(e),web:t<3?null:we.read(e)}}catch{
return null}}function oy(r){let[,e,t]=/^([!-+\--~]+):(\d+)$/.exec(r)??[];return!e||r.length>A.addressBytes||Number(t)>65535?null:{host:e.replace(/^\[(.*)\]$/,"$1"),port:Number(t)}}function Gt({addresses:r}){
return r.length>=1&&r.length<=A.addresses&&r.every(oy)}var iy=8;function Xi(r){return r.kind==="Loss"&&r.value.order===null}function so(r){return r.kind==="Loss"&&r.value.order?.value.overrules||null}function Rd(r,e){if(x(e.kind!=="Genesis","Chain.Link"),
e.kind==="Handoff")return ay(r,e);if(e.kind==="Loss")return cy(r,e);if(e.kind==="Amendment")return fy(r,e);let[{change:t,witness:n},{provisions:s,current:o}]=[e,r],{owner:i}=t.value,a=()=>bt(s.owner_key,
E.ownerChange,t)&&St(o.key,E.witness(t),n);return{named:t.value,holds:a,owner:i,provisions:{...s,owner_key:i}}}function ay({provisions:r,tenures:e,current:t},{succession:n,release:s}){let{order:o,key:i}=n.
value,{server:a,tenure:c}=o.value;x(c===e.length,"Chain.Link");let f=()=>bt(r.owner_key,E.order,o)&&bt(a,E.succession,n)&&St(t.key,E.release(n),s),l=r.standby===a?null:r.standby,u={server:a,key:i,loss:t.
loss,copied:null};return{named:o.value,holds:f,begins:u,provisions:{...r,standby:l}}}function cy({group:r,last:e,lastStrong:t,owner:n,provisions:s,tenures:o,current:i},a){let{tenure:c,server:f,key:l,number:u,
copied:h,order:d,entrustment:m}=a.value,g=so(a),{owner_key:p}=g??s;if(x(c===o.length&&u>i.loss&&u<=i.loss+iy,"Chain.Link"),d){let M=E.lossOrder({version:ir,group:r,after:t,server:f,overrules:null}),v=m!==
null||s.standby===f||o.some(F=>F.server===f);x(v&&E.lossOrder({...d.value,overrules:null})===M,"Chain.Link")}else x(s.has_standing_order&&!s.standby&&i.server===f,"Chain.Link");let w={version:ir,group:r,
previous:e,tenure:c,server:f},y=()=>bt(f,E.loss,a)&&(!d||bt(p,E.lossOrder,d))&&(m===null||St(i.key,E.entrustment(w),m)),b={server:f,key:l,loss:u,copied:h},k=s.has_standing_order&&(g?.has_standing_order??
!0);return{named:a.value,holds:y,begins:b,owner:g?.owner??n,provisions:{owner_key:p,has_standing_order:k,standby:null}}}function fy({provisions:r,current:e},{amendment:t,consent:n,witness:s}){let{change:o}=t.
value,i=o.kind==="Standby"?o.value:null;x(i===null==(n===null),"Chain.Link");let a=()=>bt(r.owner_key,E.amendment,t)&&St(e.key,E.amendmentWitness([t,n]),s)&&(i===null||n===null||St(i,E.consent(t),n)),
c={StandingOrder:"has_standing_order",Standby:"standby",OwnerKey:"owner_key"}[o.kind];return{named:t.value,holds:a,provisions:{...r,[c]:o.value}}}function Td(r){return r}var rl=2,is=class r{group;records;owner;provisions;tenures;current;hashes;constructor(e,t,n,s,o,i,a){this.group=e,this.records=t,this.owner=n,this.provisions=s,this.tenures=o,this.current=i,this.hashes=
a}static verify(e,t){x(t.length<=A.records,"Chain.TooLong");let[n,...s]=t;x(n?.kind==="Genesis"&&E.record(n)===e,"Chain.Genesis");let{charter:o,key:i,signature:a}=n,{version:c,owner:f,server:l}=o.value,
u={owner_key:f,has_standing_order:c===rl,standby:null};x(c===ir||u.has_standing_order,"Chain.Version");let h={number:0,server:l,key:i,owner:f,record:e,loss:0,copied:null};return new r(e,[n],f,u,[h],h,
[e]).extend(s,[()=>bt(f,E.charter,o)&&St(l,E.founding([o,i]),a)])}static merge(e,t,{skipped:n,records:s}){return x(n<=(t?.records.length??0),"Chain.Link"),t?(x(n+s.length<=A.records,"Chain.TooLong"),x(
t.fork({skipped:n,records:s})===null,"Chain.Conflict"),t.extend(s.slice(t.records.length-n),[])):r.verify(e,s)}get last(){return this.hashes.at(-1)??this.group}has(e){return this.hashes.includes(e)}continues(e){
return this.tenures.findLast(t=>t.record===e)?.loss===this.current.loss}followedBy(e){try{return r.merge(this.group,this,{skipped:this.records.length,records:e})}catch(t){if(t instanceof _e)return null;
throw t}}rival(e){let t=this.fork(e);if(!t)return null;let n=e.records.slice(t-e.skipped),[s,o]=[this.records[t],n[0]],i=this.upTo(t),a=i.followedBy(n);if(!a||!s||!o)return null;if(s.kind==="Loss"||o.
kind==="Loss")return{chain:a,signer:i.current,evidence:null};let c=ne(zr,{kind:"Branches",group:this.group,records:i.records,first:s,second:o});return{chain:a,signer:i.current,evidence:c}}contest(e){let t=this.
hashes.findIndex((i,a)=>i!==(e.hashes[a]??i));if(t<0)return e.records.length>this.records.length?"Longer":"Known";let[n,s]=[this,e].map(i=>i.records.slice(t).every(Xi));if(!n&&e.overrules(this,t))return"\
Wins";if(!n)return s||this.overrules(e,t)?"Loses":"Undecided";let o=e.current.loss-this.current.loss;return!s||o>0||o===0&&e.last>this.last?"Wins":"Loses"}get lastStrong(){return this.hashes[this.records.
map(Xi).lastIndexOf(!1)]??this.group}overrules(e,t){let{lastStrong:n}=e;return Id(this.records.slice(t)).some(s=>E.record(s)===n)}admitsOverruling(e){if(this.records.reduce((n,s)=>n+(so(s)?.records.length??
0),e.records.length)>A.overruledBytes||e.shared===0)return!1;try{let n=_d(e);if(this.fork({skipped:e.shared,records:n})!==e.shared)return!1;let s=this.upTo(e.shared).extend(n,[]);return s.records.length<=
A.records&&s.owner===e.owner&&s.provisions.owner_key===e.owner_key&&s.provisions.has_standing_order===e.has_standing_order&&(this.records.slice(e.shared).every(Xi)||this.provisions.owner_key===e.owner_key)}catch(n){
if(n instanceof _e)return!1;throw n}}fork({skipped:e,records:t}){let n=this.hashes.slice(e,e+t.length),s=t.slice(0,n.length).findIndex((o,i)=>E.record(o)!==n[i]);return s<0?null:e+s}upTo(e){let t=r.verify(
this.group,this.records.slice(0,1));return this.records.slice(1,e).reduce((n,s)=>n.link(s,[]),t)}extend(e,t){let n=e.reduce((s,o)=>{let i=so(o);return x(!i||s.admitsOverruling(i),"Chain.Link"),s.link(
o,t)},this);return x(t.every(s=>s()),"Chain.Signature"),n}link(e,t){let{named:n,holds:s,begins:o,owner:i=this.owner,provisions:a}=Rd(this,e);x(n.group===this.group&&n.previous===this.last,"Chain.Link"),
x(n.version===ir,"Chain.Version"),t.push(s);let c=E.record(e),f=o?{...o,number:this.tenures.length,owner:i,record:c}:this.current,l=o?[...this.tenures,f]:this.tenures,[u,h]=[[...this.records,e],[...this.
hashes,c]];return new r(this.group,u,i,a,l,f,h)}};function Id(r){return r.flatMap(t=>so(t)??[]).map(_d).flatMap(t=>[...t,...Id(t)])}function _d(r){return je(T(gt),r.records)}function Ld(r){let{hint:e,
name:t,web:n}=r.value;return Gt(e)&&Xe(t,A.labelBytes)&&Xe(n??"",A.addressBytes)&&bt(e.server,E.card,r)?r:null}var ie=class extends AggregateError{name="Unreachable";constructor(e){super(e,`no server gave a true answer: ${e.map(t=>t.message).join("; ")||"no address to call"}`)}},rt=class extends Error{wasHeard;constructor(e,t,n=!0){
super(`${e}: ${t instanceof Error?t.message:t}`,{cause:t}),this.wasHeard=n}},lr=class extends Error{constructor(){super("its chain is older than the one asked for")}},ly={ReadOnly:"only moderators can\
 post here",SlowMode:"slow mode is on here, so wait before you post again",NoCircles:"only moderators can make circles in this group",Guarded:"only the owner can set the retention, purge over 1,024 po\
sitions at once, purge over 1,024 a day that are older than 7 days, or remove the owner of a circle that you are in",InvitePaused:"the invite is paused; try again later, or ask a moderator",InviteBusy:"\
the invite has admitted all that it may for now; try again in a minute",GroupClosed:"the group's owner has closed it; members can still read it, retract what they wrote, and leave"},Z=class extends Error{refusal;name="\
Refused";constructor(e){super(ly[e]??`the group's authority refused: ${e}`),this.refusal=e}},as=class extends Error{name="NotMember";constructor(){super("you are not a member of this group; to come in\
, you need an invite to it")}};function ur(r,e){if(e==="NotMember")return new as;let t=new Z(e);return e==="DeadlinePassed"||e==="Unsettled"?new Zt([r],t):t}var Ue=class extends Error{problem;name="De\
clined";constructor(e){super(`the server declined: ${e.kind}${e.kind==="BadRequest"?` ${JSON.stringify(e.value.slice(0,200))}`:""}`),this.problem=e}},uy={Group:"blocked this group, which its owner can\
 hand to another server",DeletedGroup:"deleted this group",User:"blocked your key"},Yt=class extends Ue{block;name="Blocked";constructor(e){super({kind:"Blocked",value:e}),this.block=e;let t=e.reason&&
`, and says ${JSON.stringify(e.reason.slice(0,200))}`;this.message=`the server's operator has ${uy[e.what]}${t}`}};function hy(r){switch(r.kind){case"Bytes":return`you have written all that you may in\
 this group, and have room in ${r.retry_after_s} s`;case"Length":return`you may write at most ${r.bytes_max} bytes at once in this group`;case"Circles":return`you own as many circles as you may in thi\
s group, which is ${r.most}`;case"Registrations":return`your address has registered too often, and may again in ${r.retry_after_s} s`}}var Mr=class extends Ue{quota;name="OverQuota";constructor(e){super(
{kind:"OverQuota",value:e}),this.quota=e,this.message=hy(e)}},Dt=class extends Error{version;name="Incompatible";constructor(e){super(`the server speaks wire version ${e}, and this program version ${Bs}\
; `+(e<Bs?"its operator must upgrade it":"upgrade this program, or reload this page")),this.version=e}},dy=/^format version (\d{1,3}) is not supported; this release speaks version (?!\1\b)(\d{1,3})(;|$)/;
function fs(r){if(r.kind==="Blocked")return new Yt(r.value);if(r.kind==="OverQuota")return new Mr(r.value);let e=r.kind==="BadRequest"&&dy.exec(r.value)?.[2];return e?new Dt(Number(e)):new Ue(r)}var Ft=class extends Error{name="\
Full";constructor(){super("the server is full; ask its operator for more room")}},At=class extends Error{name="Stopped";constructor(){super("the group is stopped: its authority was restored from a bac\
kup or lost two disks, and may lack part of its history, so trying again will not help until it is reopened; ask its operator or its owner")}},Zt=class extends Error{entries;name="OutcomeUnknown";constructor(e,t){
super("the write may or may not have been saved",{cause:t}),this.entries=e}},kn=class extends Error{name="PartlyDone";constructor(e){super(`only a part was done: ${e.message}`,{cause:e})}},Be=class extends Error{evidence;name="\
Forked";constructor(e){super("the group has been shown with two different histories; tell its owner"),this.evidence=e}},Qr=class extends Error{evidence;name="OtherBranch";constructor(e){let t=e?"an au\
thority signed two branches of the group's chain":"the group's chain has two branches";super(`${t}, and the server is on the other; ask for a new link`),this.evidence=e}},cs=class extends Error{name="\
Withheld";constructor(){super("the server held back commits that the group's authority had signed")}};function Xt(r){return r.map(({cause:e})=>e)}function nt(r,e){return r instanceof Ue&&r.problem.kind===
e}function Yi(r){let[e]=Xt(r),t=n=>[_e,cs,Qr].some(s=>n instanceof s)||n instanceof Z&&n.refusal==="WrongHome";return Xt(r).some(t)?"Lied":e instanceof Ue&&e.problem.kind==="Busy"?{Busy:e.problem.retry_after_ms}:
e instanceof lr||nt(e,"UnknownGroup")?"Behind":e instanceof Dt||e instanceof Ue&&!nt(e,"Unavailable")?"Declined":r.some(n=>n instanceof rt&&n.wasHeard)?"Unavailable":"Unreachable"}function En(r,e=[]){
return Xt(e).some(n=>nt(n,"Stopped"))?new At:Xt(e).some(n=>nt(n,"Full"))?new Ft:Xt(e).find(n=>n instanceof Yt||n instanceof Mr)??nl(r)??new ie(r)}function nl(r){let e=Xt(r).filter(t=>!nt(t,"UnknownGro\
up"));return e.every(t=>t instanceof Dt)?e.at(-1):void 0}var Bd="/v1/client",Zi=class extends Error{};function py(r){let{value:e,additions:t}=Ku(th,r),n=t.get(mi);try{return n?{...e,staples:je(ih,n)}:e}catch{return e}}async function*Cd(r,e){let t=[],n=0,s=null;
for await(let o of r){if(e?.(o.length),t.push(o),n+=o.length,n<(s??4))continue;let i=new Bt(my(t,n));for(;i.left>=(s??4);)s===null?(s=i.number(4),x(s<=A.frameBytes,"Malformed")):(yield py(i.take(s)),s=
null);n=i.left,t=[i.take(n)]}if(s!==null||n>0)throw new Error("the response ended inside a frame")}function my(r,e){let t=new Uint8Array(e),n=0;for(let s of r)t.set(s,n),n+=s.length;return t}var oo={request:500,tail:2e3},Sn=[3e4,6e4],sl=[6e4,12e4],An=5e3,Qi=[1500,2e3],ea=5e3;function hr(r){return 2e3<<Math.min(r,3)}function ol(r,e=An){return Math.min(20*2**Math.max(r-1,0),e)}function il(r,e){
return Math.floor(r*e/65536)}var Ji=class{now;random;group;decisions=[];wake=1/0;constructor(e,t,n){this.now=e,this.random=t,this.group=n}decide(e){this.decisions.push([this.group,e])}hasCome(e){return e>
this.now&&(this.wake=Math.min(this.wake,e)),e<=this.now}after([e,t]){return this.now+e+il(t-e,this.random)}afterBackoff(e,t){return this.after([0,ol(e,t)])}};var al=2**31-1;function It(r,e){return ls(new Promise(()=>{}),r,e).then(()=>{})}function ls(r,e,t){return new Promise((n,s)=>{let o=c=>f=>{clearTimeout(a),t.removeEventListener("abort",i),c(f)},i=()=>o(
s)(t.reason),a=setTimeout(o(n),Math.min(Math.max(e,0),al),null);t.addEventListener("abort",i),r.then(o(n),o(s)),t.aborted&&i()})}async function mt(r,e,t){t.throwIfAborted();let n=new AbortController;try{
return await ls(Promise.race(r(n.signal)),e,t)}finally{n.abort()}}function ce(){return new AbortController().signal}function On(r,e){return ol(r,e)*Math.random()}function ta(r,e){return It(On(r,3e4),e).
catch(()=>{})}async function ra(r,e,t){for(let n=-1/0;r()>n;){n=r();for(let s of[n-performance.now(),e(),0])r()<=n&&await It(s,t)}}var cl={first:350,margin:100,page:1e4},Mn=A.statusPeriodMs*1.5,na=class{rtt=null;lastBytes=new Map;open=new Set;timeoutMs(e="live"){return e==="history"?cl.page-Mn:this.rtt?this.rtt.smoothed+Math.max(
this.rtt.variation*4,cl.margin):cl.first}sample(e){let t=Math.min(e,this.timeoutMs()*2),{smoothed:n,variation:s}=this.rtt??{smoothed:t,variation:t*2/3};this.rtt={smoothed:(n*7+t)/8,variation:(s*3+Math.
abs(n-t))/4}}},sa=class{path;dueAt;own=new AbortController;address;outcome;isLate=!1;byteBefore;constructor(e,t,n,s,o){this.path=e,this.dueAt=o;let{own:i}=this;this.address=n.address,this.byteBefore=e.
lastBytes.get(n.address),e.open.add(this),i.signal.addEventListener("abort",()=>e.open.delete(this)),s.signal.addEventListener("abort",()=>i.abort(s.signal.reason),{signal:i.signal}),this.outcome=this.
run(t,{...n,signal:i.signal},s)}get heardAt(){let e=this.path.lastBytes.get(this.address);return e&&e!==this.byteBefore?e.at:-1/0}async run(e,t,{heard:n,isInterim:s}){let[{path:o,address:i},a]=[this,performance.
now()],c=u=>{o.sample(u),this.dueAt=Math.max(this.dueAt,performance.now()+2*u+A.firstStatusMs)},[f,l]=[0,!1];try{let u=Cd(e.call({...t,connected:c}),d=>{f++===0&&t.lane==="live"&&o.sample(performance.
now()-a),o.lastBytes.set(i,{at:performance.now()}),l||n?.(d)}),h=async(d,m,g)=>{let p=performance.now()+d+Mn-A.statusPeriodMs,w=()=>Math.max(p,this.heardAt+Mn),y=async k=>{for(let M=-1;M!==f;await g(k))
await mt(v=>[ra(w,()=>o.timeoutMs(),v),m(v)],1/0,k),M=f},b=await mt(k=>[u.next(),y(k)],1/0,t.signal);if(!b)throw new Error("the tail fell silent");return b.value??null};for(;;){let{value:d}=await u.next();
if(t.signal.throwIfAborted(),!d)throw new Error("the response had no answer");if(d.kind==="Problem"&&d.value.kind==="Unavailable")throw fs(d.value);if(l=!s?.(d,i)&&d.kind!=="Status",l)return{address:i,
first:d,next:h}}}catch(u){return this.own.abort(),new rt(i,u,f>0)}}};var Nd={bytesPerSecond:16e3,mostSeconds:4},gy=256,us=class extends Error{},oa=class{transport;hasHome;links=new Map;constructor(e,t){this.transport=e,this.hasHome=t}to(e,t){let n=t.filter(a=>a.server===
e),s=[...new Set(n.flatMap(a=>this.transport.addresses(a)))],o=`${e}@${s}`;this.links.size>=gy&&!this.links.has(o)&&this.links.clear();let i=this.links.get(o)??new io(this.transport,e,s,this.hasHome);
return this.links.set(o,i),i}},io=class r{transport;server;addresses;isCrowded;path=new na;preferred;constructor(e,t,n,s=!1){this.transport=e,this.server=t,this.addresses=n,this.isCrowded=s,this.preferred=
Math.floor(Math.random()*n.length)}at(e){return new r(this.transport,this.server,[e])}avoid(e){this.addresses[this.preferred]===e&&(this.preferred=(this.preferred+1)%this.addresses.length)}disconnect(e=this.
addresses){for(let t of e)this.transport.disconnect?.(this.server,t)}async call(e,t){let n=t.wanted?[ne(ye(ht,Qe),[mi,ne(oh,t.wanted)])]:[],s=Rt(Uint8Array.of(Bs),ne(nh,e),...n),o=new Set,i=async a=>{
for(let c=performance.now()+Hd(s);;c=performance.now())await this.untilSilent(o,()=>c+Mn,t,a),t.silent?.()};try{return await mt(c=>[this.ask(s,o,t,c),i(c)],1/0,t.signal)}finally{for(let a of o)a.own.abort(),
t.isErrand&&a.heardAt<0&&this.avoid(a.address)}}async ask(e,t,n,s){let[{path:o,server:i},{lane:a="live",isErrand:c,isUrgent:f}]=[this,n],l=new Map;for(let u=0,h=0;;){let m=[...this.addresses.slice(this.
preferred),...this.addresses.slice(0,this.preferred)].find(y=>!l.has(y)&&![...t].some(({address:b})=>b===y)),g;if(m!==void 0){let y=((o.rtt?A.firstStatusMs:0)+o.timeoutMs())*2**Math.min(u,2),b=c?1/0:this.
isCrowded&&!f||a==="history"?Mn:y-o.timeoutMs(),k=performance.now()+Hd(e)+b,M=new sa(o,this.transport,{server:i,address:m,lane:a,body:e},n,k);t.add(M),g=M}else if(t.size>0)l.clear(),g={dueAt:performance.
now()+On(++h,2*A.statusPeriodMs),isLate:!1};else throw new ie([...l.values()]);let p=y=>this.untilSilent(t,()=>g.dueAt,n,y),w=await mt(y=>[...[...t].map(b=>b.outcome.then(()=>b)),p(y)],1/0,s);if(w){let y=await w.
outcome;if(t.delete(w),!(y instanceof rt))return this.win(y,t);if(this.avoid(w.address),l.set(w.address,y),c&&y.wasHeard||y.cause instanceof Zi)throw new ie([...l.values()])}else m!==void 0&&([g.isLate,
u]=[!0,u+1],this.avoid(m))}}untilSilent(e,t,{lane:n},s){let o=({address:a,heardAt:c})=>Math.max(c+Mn,this.transport.inLineUntil?.(this.server,a)??0);return ra(()=>Math.max(t(),...[...e].map(o)),()=>this.
path.timeoutMs(n),s)}win(e,t){this.preferred=this.addresses.indexOf(e.address);for(let{own:n,address:s,isLate:o,heardAt:i}of t){n.abort();for(let a of this.path.open)o&&i<0&&a.address===s&&a.own.abort(
new us);this.disconnect([s])}return e}};function Hd({length:r}){return Math.min(Math.floor(r/Nd.bytesPerSecond),Nd.mostSeconds)*1e3}function ia(r){if(r.kind==="Problem")throw fs(r.value);return r}async function jt(r,e,t,n){
let s="Silent",o=()=>{s="Waiting"};try{return await mt(a=>[r({signal:a,isErrand:!0,heard:o}).then(()=>!0)],e,t)?{outcome:"Answered",errors:[]}:{outcome:s,errors:[new rt(`${n?.addresses}`,"no answer")]}}catch(i){
let a=i instanceof ie?i.errors:[new rt(`${n?.addresses}`,i)];return{outcome:a.some(({cause:f})=>nt(f,"Busy")||nt(f,"Unavailable"))?"Waiting":"Failed",errors:a}}}var Ud=2n**40n-1n;function be(r){return r&Ud}function Ce(r,e){return(BigInt(r.loss)<<40n)+e}var fl=r=>r-be(r),Pd=r=>r.every((e,t)=>e>(r[t-1]??-1n)),Rn=class r{losses;base;static PLAIN=new r([],0n);constructor(e,t){
this.losses=e,this.base=t}fits(e){return Pd([...this.losses.map(fl),this.base])&&Pd([0n,...this.losses.map(be),e])}runs(){let e=[...this.losses,this.base+Ud];return e.map((t,n)=>({start:fl(t)+be(e[n-1]??
0n),end:t}))}position(e){return fl(this.losses.find(t=>e<be(t))??this.base)+e}index(e){let t=this.runs().find(({end:n})=>e<n);return t?be(e>t.start?e:t.start):e}has(e){return this.runs().some(({start:t,
end:n})=>t<=e&&e<n)}survivors({start:e,end:t}){return this.runs().map(n=>({start:n.start>e?n.start:e,end:n.end<t?n.end:t})).filter(n=>n.start<n.end)}renumbered(e){return this.position(this.index(e))}keptBefore(e){
return this.survivors({start:0n,end:e}).at(-1)?.end??0n}parting(e){return[0n,...this.losses,...e.losses].map(be).sort((n,s)=>Number(n-s)).find(n=>this.position(n)!==e.position(n))??null}};var Dd=32,wy=200n,Rr=2n**64n-1n,ao=R({stream:S,position:N,id:S,tenure:I}),aa=class{streams=new Map;floors=new Map;trees=new Map;superseded=[];of(e){return this.streams.get(e)??[]}all(){return[...this.
streams.values()].flat()}clear(){for(let e of[this.streams,this.floors,this.trees])e.clear()}add(e){if(this.of(e.stream).some(({id:n,isOwn:s})=>s&&n===e.id&&!e.isOwn))return;let t=this.of(e.stream).filter(
({id:n})=>n!==e.id);this.streams.set(e.stream,[...t,e].sort((n,s)=>Number(n.position-s.position))),e.position<this.floor(e.stream)&&this.setFloor(e.stream,e.position)}receive(e,t){this.superseded.includes(
t.id)||(this.removeAncestors(e),this.add(t))}removeAncestors({stream:e,position:t,tree:n}){let s=this.trees.get(e);if(!s)return;let o=this.within(e,s.size,t);if(s.size+BigInt(o.length)!==t)return;let i=o.
reduce((a,{id:c})=>a.push(c),s);i.root()===n&&(this.remove(e,a=>o.includes(a)),this.trees.set(e,i),this.superseded=[...this.superseded,...o.map(({id:a})=>a)].slice(-A.entries))}remove(e,t){let n=this.
of(e).filter(s=>!t(s));if(n.length>0)this.streams.set(e,n);else for(let s of[this.streams,this.floors])s.delete(e)}floor(e){return this.floors.get(e)??0n}setFloor(e,t){t===Rr&&this.trees.delete(e),this.
within(e,0n,t).length>0?this.floors.set(e,t):this.floors.delete(e)}hidden(){return[...this.floors].map(([e,t])=>this.within(e,0n,t))}within(e,t,n){return this.of(e).filter(({position:s})=>t<=s&&s<n)}oldestWindow(e,t,n){
let s=this.within(e,t,n).map(({position:a})=>a),[o=0n]=s,i=s.findLast(a=>a<o+wy);return i===void 0?null:{kind:"From",start:o,count:Number(i-o)+1}}};var yy=256,xy=65536,ll=4096,jd=R({record:S,position:N}),by=R({place:jd,time:I,addressed:dt,bytes:I}),qd=R({numberings:T(ye(S,R({losses:T(N),base:N}))),aside:T(ye(jd,ao)),own:T(by)});function $d(r,e){return(r.
current.loss>0||e.current.loss>0)&&!e.continues(r.current.record)}var ca=({addressed:r})=>r.entry.content.kind==="Message",co=({addressed:r,position:e})=>`${r.stream} ${e}`,hs=({addressed:r,place:e})=>co(
{addressed:r,position:e.position});function vy(r,e){return r.kind==="Purge"?r.ranges.some(({start:t,end:n})=>t<=e&&e<n):r.kind==="Retract"?r.position===e:r.kind==="Expire"&&e<r.before}var fa=class{numberings=new Map;aside=[];own=[];dropped=new Set;numbering(e){
return this.numberings.get(e)??Rn.PLAIN}noteOwn(e,t,n,s){this.keep({place:{record:e,position:t},time:n,addressed:s,bytes:ne(dt,s).length})}keep(e){let{stream:t,entry:n}=e.addressed,s=i=>i.place.position!==
e.place.position||i.addressed.stream!==t;this.drop(i=>i.addressed.entry.signature===n.signature&&s(i)),this.own=this.own.filter(s),this.forgetPurged(t,n.content),this.own.push(e);let o=this.own.reduce(
(i,a)=>i+a.bytes,0);for(;this.own.length>yy||o>xy;)o-=this.own.splice(Math.max(this.own.findIndex(ca),0),1)[0]?.bytes??0}drop(e){for(let t of this.own.filter(e))this.dropped.add(hs(t));this.own=this.own.
filter(t=>!e(t));for(let t of[...this.dropped].slice(0,-ll))this.dropped.delete(t)}noteJoins(e,t,{streams:n,refusals:s}){for(let o of t.filter((i,a)=>s[a]===null)){let i=n.find(({state:a})=>a.head.stream===
o.stream);i&&this.noteOwn(e.current.record,i.numbering.position(i.member.joined),i.member.joined_at,o)}}notePurges(e){for(let{stream:t,entry:n}of e)n&&this.forgetPurged(t,n.content)}forgetPurged(e,t){
["Purge","Retract","Expire"].includes(t.kind)&&this.drop(n=>ca(n)&&n.addressed.stream===e&&vy(t,n.place.position))}setAside(e,t){for(let n of t){let s=e.tenures[n.tenure];s&&this.aside.push([{record:s.
record,position:Ce(s,n.position)},n])}this.aside=this.aside.slice(-ll)}follow(e,t,n){let s=this.aside.filter(([c,f])=>f.stream===t&&Fd(c,e,n));s.length>0&&(this.aside=this.aside.filter(c=>!s.includes(
c)));let o=this.numbering(t),i=o.parting(n);n.base>0n?this.numberings.set(t,n):this.numberings.delete(t);let a=i!==null&&n.position(i)-i<=o.base?n.position(i):null;return{survivors:s.map(([,c])=>c),rewind:a}}lost(e){
return this.own.flatMap(({place:n,time:s,addressed:o})=>{if(e.continues(n.record))return[];let i=this.numbering(o.stream),a=!e.has(n.record)||i.base===Ce(e.current,0n),c=e.tenures.slice(e.tenures.findIndex(
({record:l})=>l===n.record)+1);return(a?!Fd(n,e,i):c.some(({copied:l})=>l!==null&&l<=s))?[{position:n.position,time:s,addressed:o,isCertain:a}]:[]}).sort((n,s)=>Number(ca(n))-Number(ca(s)))}find(e,t){
return this.lost(e).find(n=>co(n)===co(t))}dismiss(e){this.drop(t=>hs(t)===co(e))}replace(e,t){this.own=this.own.map(n=>hs(n)===co(e)?{...n,addressed:t}:n)}saved(){return{numberings:[...this.numberings],
aside:this.aside,own:this.own}}merge({numberings:e,aside:t,own:n}){for(let[a,{losses:c,base:f}]of e)f>this.numbering(a).base&&this.numberings.set(a,new Rn(c,f));let s=new Set(this.aside.map(([,{id:a}])=>a));
this.aside=[...this.aside,...t.filter(([,{id:a}])=>!s.has(a))].slice(-ll);let o=new Map(this.own.map(a=>[hs(a),a.addressed.entry.deadline])),i=a=>a.addressed.entry.deadline>(o.get(hs(a))??-1);for(let a of n)
i(a)&&!this.dropped.has(hs(a))&&this.keep(a);this.own.sort((a,c)=>a.time-c.time)}};function Fd({record:r,position:e},t,n){return t.has(r)&&n.has(e)}var ky=5e3,ds=class{user;group;isServedAfter;silences=new Map;chain=null;hints=[];web=null;leastTenure=0;wanted=null;hasChangedBranch=!1;evidence=null;isKnownAtHome=!1;changed=()=>{};breaks=0;crossed=(e,t)=>{};signedLookup=null;constructor(e,t,n=()=>!1){
this.user=e,this.group=t,this.isServedAfter=n}want({tenure:e,last:t=null,web:n=null}){this.web=n,[this.leastTenure,this.wanted]=[e,t&&this.chain?.has(t)?null:t]}follows({tenure:e,last:t}){return this.
tenure>=e&&(!t||t===this.wanted||this.chain?.has(t)===!0)}expect(e,t){this.leastTenure=Math.max(this.leastTenure,e);let n=new Map([...t,...this.hints].map(s=>[ul(s),s]));this.hints=[...n.values()].slice(
0,A.hints),this.changed()}get card(){return(this.chain&&this.user.cards.get(this.chain.current.server))??null}get usable(){return this.chain&&!this.wanted&&this.chain.current.number>=this.leastTenure?
this.chain:null}get known(){return{skipped:0,records:this.chain?.records??[],card:this.card}}get tenure(){return Math.max(this.leastTenure,this.chain?.current.number??0)}isRelay(e){return e!==null&&e!==
this.chain?.current.server}get authority(){return this.usable&&this.user.links.to(this.usable.current.server,this.sources())}learn(e,t){let n=this.chain?.rival(e);if(!n)return this.take(this.merged(e),
e.card);let s=this.chain?.contest(n.chain);if(s==="Wins")return this.take(n.chain,e.card);if(s==="Loses")throw new lr;if(this.evidence=n.evidence??this.evidence,(this.wanted&&n.chain.has(this.wanted)||
t===this.chain?.current.server)&&!this.isServedAfter(n.signer.number))return this.take(n.chain,e.card);throw this.wanted&&e.card&&Gt(e.card.value.hint)&&this.expect(0,[e.card.value.hint]),new Qr(n.evidence)}merged(e){
try{return is.merge(this.group,this.chain,e)}catch(t){throw t instanceof _e&&["Chain.Link","Chain.Conflict"].includes(t.failure)&&this.hasChangedBranch?new Error("its chain continues a branch that has\
 been left"):t}}take(e,t){this.hasChangedBranch||=this.chain!==null&&!e.has(this.chain.last);let n=this.card?.value.hint,s=this.chain;this.chain=e,s?.contest(e)==="Wins"&&(this.leastTenure=Math.min(this.
leastTenure,e.current.number)),s&&$d(s,e)&&(this.breaks++,this.crossed(s,e)),this.wanted&&e.has(this.wanted)&&(this.wanted=null);let{server:o}=e.current;if(n&&n.server!==o&&this.expect(0,[n]),t?.value.
hint.server===o&&t.value.serial>(this.card?.value.serial??-1n)){let i=Ld(t);i&&this.user.cards.set(o,i)}return this.changed(),e}get savedHints(){let{homeHint:e}=this.user;return!e||this.hints.some(t=>ul(
t)===ul(e))?this.hints:[...this.hints.slice(0,A.hints-1),e]}sources(){let e=this.card?.value;return e?[{...e.hint,web:e.web},...this.hints]:[...this.hints]}get held(){return{known:this.chain?.records.
length??0,last:this.chain?.last??null}}lookup(e){let{key:t}=this.user,n=[...this.card?[this.card.value.hint]:[],...this.hints].slice(0,A.hints),{group:s,tenure:o}=this,i=this.wanted?{known:0,last:this.
wanted}:this.held,a={user:t.public,home:e,group:s,...i,tenure:o,hints:n,certificate:t.credential},c=E.lookup(a);return this.signedLookup?.digest!==c&&(this.signedLookup={digest:c,lookup:t.signed(E.lookup,
a)}),this.signedLookup.lookup}async locate(){let{home:e}=this.user,t=[];for(let n of[...e?[e]:[],...this.searchLinks()]){let s=await this.askOnce(n);if(s.length===0&&this.usable)return this.usable;t.push(
...s)}throw En(t)}searchLinks(){let e=this.user.links.to(Re,[{server:Re,web:this.web}]);return[...this.sourceLinks(),...e.addresses.length>0?[e]:[]]}sourceLinks(){return this.sources().map(t=>this.user.
links.to(t.server,[t])).filter(({addresses:t})=>t.length>0)}async ask(e,t){let n=e===this.user.home?{kind:"Lookup",value:this.lookup(e.server)}:{kind:"Chain",group:this.group,...this.held},s=ia((await e.
call(n,t)).first);if(x(s.kind==="Chain","Shape"),this.learn(s.value,e.server),!this.usable)throw new lr}async askOnce(e){let t=Math.min(ky,this.user.timeLimitMs),{errors:n}=await jt(({signal:s})=>this.
ask(e,{signal:s}),t,ce(),e);return e!==this.user.home&&e.server!==this.chain?.current.server&&e.disconnect(),n}};function ul({server:r,addresses:e}){return`${r}@${e}`}function dl(r){if(r.kind==="Create")return[r.name,r.profile.name];if(r.kind==="Join")return[r.profile.name];if(r.kind==="SetProfile")return[r.value.name];if(r.kind==="SetName")return[r.value];let e=r.
kind==="Set"?r.value:null;return e?.kind==="Name"||e?.kind==="Topic"?[e.value]:[]}function Ey(r,[e="",t=""]){if(r.kind==="Create")return{...r,name:e,profile:{...r.profile,name:t}};if(r.kind==="Join")return{
...r,profile:{...r.profile,name:e}};if(r.kind==="SetProfile")return{...r,value:{...r.value,name:e}};if(r.kind==="SetName")return{...r,value:e};let n=r.kind==="Set"?r.value:null;return n?.kind==="Name"||
n?.kind==="Topic"?{kind:"Set",value:{...n,value:e}}:r}function Kd(r){return dl(r).map(e=>e?{kind:"Salt",value:zt(16)}:null)}var pl=r=>r?.kind==="Hash";function fo({annex:r}){return r.covers.some(pl)}function Wd(r){
let[{covers:e},t]=[r.annex,fo(r)],n=r.version>=at?dl(r.content):[],s=(o,i)=>n[i]===""===(!o||t)&&(!o||pl(o)===t);return n.length===e.length&&e.every(s)}function zd(r,e){return e.kind==="Salt"?["",{kind:"\
Hash",value:E.text([e.value,r])}]:[r,e]}function Vd(r){if(!r.annex.covers.some(Boolean))return r;let[e,t]=[dl(r.content),[...r.annex.covers]];return e.forEach((n,s)=>{t[s]&&([e[s],t[s]]=zd(n,t[s]))}),
{...r,content:Ey(r.content,e),annex:{...r.annex,covers:t}}}function hl(r,e){if(!e)return[r,null];let[t,n]=zd(r,e.cover);return[t,{...e,cover:n}]}function lo(r){let[e,t]=hl(r.profile.name,r.naming);return{
...r,profile:{...r.profile,name:e},naming:t}}function la(r){let[e,t]=hl(r.name,r.namings[0]),[n,s]=hl(r.topic,r.namings[1]);return E.settings({...r,name:e,topic:n,namings:[t,s]})}function en(...r){return!r.
some(e=>pl(e?.cover))}function ml(r,e){return r.kind==="Retract"?be(r.position)===e:r.kind==="Purge"&&r.ranges.some(({start:t,end:n})=>be(t)===e&&n===t+1n)}function Jt(r,e,t){let n=t.content.kind==="Create"&&e!==r;return E.entry({...Vd(t),group:r,stream:n?Re:e})}function Tn(r,e){let t=E.circle(Jt(r,Re,e));return e.version<at||e.content.kind!=="Create"?t:
wl(t,e.content.history)}function ps(r,{stream:e,entry:t}){return E.signedEntry([Jt(r,e,t),t.signature])}function dr(r){return E.author([r.author,E.salt(r.salt)])}var ua=2**32-1;function tn({kind:r}){return[
"Join","Accept","Leave","SetProfile","SetName","SetHome"].includes(r)}function Sy(r){return tn(r)?+(r.kind!=="Join"&&r.kind!=="Accept"):null}function In(r){return r.kind==="Set"&&r.value.kind==="Histo\
ry"&&r.value.value==="SinceJoin"}function Xd(r){return zt(8)+ze(ne(N,r))}function Yd({version:r,content:e,salt:t}){return r>=at&&In(e)?je(N,Fe(t.slice(16))):0n}function ha(r,e,t,n,s,o={...Us,turn:Sy(n)},i=zt(
16)){let a={version:zn,author:r.public,salt:i,deadline:s,content:n,annex:{...o,covers:Kd(n)}};return{stream:t,entry:{...a,signature:r.sign(Jt(e,t,a))}}}function ms({kind:r}){return r==="Message"||r===
"Seal"?r:r==="Retract"||r==="Purge"||r==="Expire"?"Purge":"State"}function uo({kind:r}){return["Removal","Expire","Seal","HandoffAborted","Upgrade","Close","Home","Loss","Certify","Standby"].includes(
r)}function Zd(r){return r.kind==="SetProfile"?r.value.home:r.kind==="SetHome"?r.value:r.kind==="Create"||r.kind==="Join"?r.profile.home:null}function da(r){return r.content.kind==="Close"?r.content.value.
user:gs(r)}function gs({author:r,content:e}){return e.kind==="Leave"?r:e.kind==="Kick"||e.kind==="Ban"||e.kind==="Removal"?e.user:null}function Ay({version:r,content:e,annex:t}){let{kind:n}=e;return t.
turn!==null!==(r>=at&&tn(e))||r<at&&["Home","SetName","SetHome","Loss","Certify","PauseInvite","RateInvite","Standby"].includes(n)||r<at&&n==="Set"&&e.value.kind==="Rule"?!1:!(r===jr?["Upgrade","Offer",
"Accept","Decline","Close"]:["Add"]).includes(n)}function Oy({version:r,content:e,annex:{signer:t}}){return t.kind==="First"?!0:r<at||uo(e)?!1:t.kind==="Certified"?t.value.number>0:e.kind==="Create"||
e.kind==="Join"}function Gd(r){return r.length>0&&r.every(({start:e,end:t},n)=>e<t&&e>=(r[n-1]?.end??0n))}function Jd(r,e,t){let{content:n,deadline:s}=e;if(!Ay(e)||!Wd(e)||!Oy(e)||!ss(n,e.version)||s<
t.time||s>t.time+A.deadlineS)return!1;if(n.kind==="Purge"){let o=n.ranges.map(({start:i,end:a})=>({start:be(i),end:be(a)}));return Gd(n.ranges)&&Gd(o)}return n.kind==="Create"?t.position===0n&&(t.stream===
r||t.stream===Tn(r,e)):n.kind!=="Add"||t.stream!==r}var gl="676833";function wl(r,e){return`${r.slice(0,-8)}${gl}${e==="Full"?"01":"00"}`}function Qd(r){return r.endsWith(`${gl}00`)?"SinceJoin":r.endsWith(
`${gl}01`)?"Full":null}var pa=2n**64n-1n;function Tr(r){return{kind:"Before",end:pa,count:r}}function ep(r){return{kind:"MessagesBefore",start:0n,end:pa,count:r}}function _n({kind:r}){return r==="From"||r==="MessagesFrom"}function ho({
kind:r}){return r==="MessagesFrom"||r==="MessagesBefore"}function tp({kind:r}){return r==="MessagesBefore"}function yl(r,e){let t="start"in r?{...r,start:e(r.start)}:r;return"end"in t?{...t,end:e(t.end)}:
t}function ws(r,e,t){let n=a=>a<e?e:a>t?t:a,[s,o]=[yl(r,n),BigInt(Math.min(r.count,A.slots))];if(s.kind==="From")return{start:s.start,end:n(s.start+o)};if(s.kind==="Before")return{start:n(s.end-o),end:s.
end};let i=_n(r)?s.start:s.end;return o===0n||s.end<s.start?{start:i,end:i}:s}function rp(r,e,t){let n=Math.min(r.count,A.slots);return e-t>=n+A.pageOthers?0:Math.max(n-t,0)}function ma(r,e){let t=e?ms(e.content):"Message";if(t!=="Message"&&t!=="Purge")return r;let n=t==="Purge"&&e&&e.version>=at;return BigInt.asUintN(64,r+1n+(n?1n<<40n:0n))}function ys(r){return BigInt.asUintN(
40,r)}function xl(r){return ys(r)-(r>>40n)}function ga(r){return 1n<<BigInt(r)}function np({level:r,start:e}){return e+ga(r)}function My(r,e){let t=[];for(let n=r;n<e;){let s=0;for(;n%ga(s+1)===0n&&n+ga(s+1)<=e;)s++;t.push({level:s,start:n}),n+=
ga(s)}return t}var pr=class r{peaks;static EMPTY=new r([]);constructor(e){this.peaks=e}get size(){let e=this.peaks.at(-1);return e?np(e):0n}root(){let e=Re;for(let t of this.peaks)e=t.root??=E.treeRoot(
[e,t.hash]);return e}push(e,t=0){let n=[...this.peaks],s={level:t,start:this.size,hash:e};for(let o=n.at(-1);o?.level===s.level;o=n.at(-1))n.pop(),s={level:o.level+1,start:o.start,hash:E.treeNode([o.hash,
s.hash])};return new r([...n,s])}fill(e,t){if(e<this.size||e>=1n<<53n)return null;let n=My(this.size,e);return n.length!==t.length?null:t.reduce((s,o,i)=>s.push(o,n[i]?.level),this)}descendsFrom(e,t){
let n=this.peaks.map(np).find(o=>o>=e.size);return(n===void 0?null:e.fill(n,t))?.peaks.every((o,i)=>o.hash===this.peaks[i]?.hash)??!1}};function sp(r,e,{position:t,peaks:n,...s}){let o=pr.EMPTY.fill(t,n);return x(o,"Link.Peaks"),{group:r,stream:e,tree:o,...s}}function po(r){return{stream:r.stream,position:r.tree.size-1n,id:r.previous}}
function vt(r){return{stream:r.stream,position:r.position,id:E.commit(r)}}function mr(r,e){return r.stream===e?.stream&&r.position===e.position&&r.id===e.id}function Ln(r){return r.tenure+(r.class==="\
Seal"?1:0)}function op(r,e,t,n){let{stream:s,messages:o,time:i}=e,a=E.commit(e);return{group:r,stream:s,tree:t.push(a),previous:a,roots:n,messages:o,tenure:Ln(e),time:i}}function bl(r,e,t,n){return x(
t?.size===e.position&&t.root()===e.tree,"Link.Peaks"),x(E.state(n)===e.state,"Link.Roots"),op(r,e,t,n)}function ip(r,{positions:e,subtrees:t,last:n,changes:s}){let o=e.start===r.tree.size?r.tree.fill(
e.end-1n,t):null;x(o,"Link.Peaks");let i=s.reduce(cp,r.roots);return n.kind==="Id"?{...r,tree:o.push(n.value),previous:n.value,roots:i}:(x(n.value.time>=r.time,"Link.Time"),bl(r.group,n.value,o,i))}function ap(r,e){
x(e.time>=r.time,"Link.Time");let{group:t,stream:n,tree:s}=r,o=e.kind!=="Withheld";x(!o||fo(e.entry)===(e.kind==="Stripped"),"Link.Text");let i=o?ms(e.entry.content):"Message",a=o?e.changes:[];x(i!=="\
Message"||a.length===0,"Link.Roots");let c=Ty(r.roots,a),f={stream:n,position:s.size,previous:r.previous,tree:s.root(),tenure:o&&e.entry.content.kind==="Loss"?e.entry.content.tenure:r.tenure,time:e.time,
class:i,messages:ma(r.messages,o?e.entry:null),state:E.state(c),author:o?dr(e.entry):e.author,entry:o?ps(t,{stream:n,entry:e.entry}):e.entry};return{header:f,tip:op(t,f,s,c)}}var Ry=["Settings","Roste\
r","Bans","Invites"];function Ty(r,e){let t=r,n=-1;for(let s of e){let o=Ry.indexOf(s.kind),i=cp(t,s);x(o>n&&E.state(i)!==E.state(t),"Link.Roots"),[t,n]=[i,o]}return t}function cp(r,e){switch(e.kind){case"\
Settings":return{...r,settings:e.value};case"Roster":return{...r,roster:e.root,members:e.members};case"Bans":return{...r,bans:e.value};case"Invites":return{...r,invites:e.value}}}function wa(r,e,t=E.statement){let n=r.tenures[e.value.tenure];return x(n,"Tenure"),x(e.value.group===r.group&&bt(n.key,t,e),"Signature"),e}function ya(r,e){let t=r.tenures[e.value.tenure]?.key,n=t&&e.
value.heads.length>1&&bt(t,E.flatStatement,e);return wa(r,e,n?E.flatStatement:E.statement)}function Ir(r,e,t){x(t.value.tenure===r.current.number,"Tenure");let n=wa(r,t);return x(n.value.request===e,"\
OtherRequest"),n}function fp(r,e,t){x(t.kind==="Verdicts","Shape");let n=Ir(r,E.submit(e),t.value),{verdicts:s}=n.value;x(s.length===e.entries.length,"Shape");let o=e.entries.map((i,a)=>{let c=s[a];if(c?.
kind==="Refused")return Wr(c.value);x(c?.kind==="Committed","Shape");let f=c.value;x(f.stream===i.stream&&f.entry===ps(r.group,i),"Receipt"),x(f.class===ms(i.entry.content)&&f.author===dr(i.entry),"Re\
ceipt");let l=r.tenures[f.tenure];return x(l,"Receipt"),{...vt(f),position:Ce(l,f.position)}});return{statement:n,results:o}}function rn(r,e,t){x(t.kind==="Verdicts","Shape");let n=Ir(r,E.ask(e),t.value),
{heads:s,verdicts:o}=n.value;return x(s.length===0&&o.length===1,"Shape"),{statement:n,verdict:o[0]}}function xa(r,e,t){let{statement:n,verdict:s}=rn(r,e,t);return x(s?.kind==="Refused"||s?.kind==="Ha\
ndoff","Shape"),{statement:n,verdict:s}}function xs(r,e,t){x(t.kind==="Verdicts","Shape");let n=Ir(r,E.ask(e),t.value);return x(n.value.verdicts.length===0,"Shape"),{statement:n}}function Qt({value:r}){
let e=r.verdicts.flatMap(t=>t.kind==="Committed"?[vt(t.value)]:[]);return[...r.heads,...e]}function lp(r,e,t){let[{operation:n},{statement:s,verdict:o}]=[e,rn(r,e,t)];x(n.kind==="Own"&&o?.kind==="Own","Shape");let[i,a]=[o.value,n.from+BigInt(A.ownSlots)];return x(i.every(([c],f)=>c>(i[f-1]?.[0]??
n.from-1n)&&c<a),"Shape"),{statement:s,own:i}}function vl({reader:r,requester:e},t){return[...r.heads.values(),...e.ledger.receipts.all()].filter(s=>s.tenure>t)}function up(r,e,t){let{directory:n,reader:s}=r,o=n.chain?.rival(e),i=o&&n.chain?.contest(
o.chain);if(i==="Loses")return;if(!o||i==="Wins")return void n.learn(e);if(n.evidence=o.evidence,!t)return;let a=o.evidence?vl(r,o.signer.number):[];n.take(o.chain,e.card);for(let c of a)s.giveUp(c,0n);
if(a.length>0)throw new Be(o.evidence)}var kl=R({commits:N,messages:N});function mo(r){return{...r,isLeft:!0}}function nn(r){return{commits:r,messages:r}}function dp(r,e,t,n,s){let o=i=>s.reduce((a,{position:c})=>be(c)===be(a)?c+1n:a,i);switch(e){case"\
Full":return{commits:n,messages:gr(n,r.messages)};case"Messages":return{commits:r.commits<r.messages?r.commits:o(t),messages:n};case"Heads":{let i=o(r.commits);return{commits:i,messages:gr(i,o(r.messages))}}}}
function pp(r,e){return e&&r!=="Full"?"Messages":"Full"}function mp(r,e,t,n){return n?t<e.messages&&!(r.commits<=t&&t<r.messages):t<e.commits}function El({commits:r,messages:e},t){return{commits:kt(r,
t),messages:kt(e,t)}}function Sl({commits:r,messages:e},t){return{commits:gr(r,t),messages:gr(e,t)}}function go(r,e){return r&&{...r,...El(r,e)}}function gp(r,e){return r&&{...r,commits:e.renumbered(r.
commits),messages:e.renumbered(r.messages)}}function Al(r,e,t){return hp(e,r)?t:hp(t,r)||Iy(e,r)?e:_y(e,t)}function hp(r,e){return r?.commits===e?.commits&&r?.messages===e?.messages&&r?.isLeft===e?.isLeft}
function Iy(r,e){return!r||!e?e!==void 0&&!e.isLeft:r.commits<e.commits||r.messages<e.messages}function _y(r,e){if(!r||!e)return r??e;let t={commits:gr(r.commits,e.commits),messages:gr(r.messages,e.messages)};
return[r,e].some(n=>n.isLeft&&n.messages===t.messages)?mo(t):t}function kt(r,e){return r<e?r:e}function gr(r,e){return r>e?r:e}var Ly=1024,wo=class{streams=new Map;left=new Map;get isResumed(){return this.streams.size+this.left.size>0}get count(){return this.streams.size}get(e){return this.streams.get(e)}progress(e){return this.
streams.get(e)??this.left.get(e)}set(e,t){if(t===this.progress(e)||(this.left.delete(e),t&&!t.isLeft?this.streams.set(e,t):this.streams.delete(e),!t?.isLeft))return;this.left.set(e,t);let[n]=this.left.
keys();n&&this.left.size>Ly&&this.left.delete(n)}rewind(e,t){this.set(e,go(this.progress(e),t))}saved(){return{cursors:[...this.streams],left:[...this.left]}}},Ol=class extends wo{kept;bases=new Map;handling=null;constructor(e){
super(),this.kept=e;let t=e.saved();for(let[n,s]of[...t.left,...t.cursors])this.set(n,s)}move(e,t){this.bases.has(e)||this.bases.set(e,this.progress(e)),this.set(e,t)}confirm(){let{bases:e,handling:t,
kept:n}=this;for(let[s,o]of e){let i=t?.stream===s,a=i?go(this.progress(s),t.position):this.progress(s);n.set(s,Al(o,n.progress(s),a)),i?e.set(s,a):e.delete(s)}}rewind(e,t){super.rewind(e,t),this.bases.
has(e)&&this.bases.set(e,go(this.bases.get(e),t))}},bs=class{kept=new wo;session=null;isCleared=!1;rewinds=new Map;openSession(){return this.confirm(),this.isCleared=!1,this.session=new Ol(this.kept),
this.session}confirm(){this.session?.confirm()}clear(){[this.kept,this.isCleared]=[new wo,!0]}rewind(e,t){this.rewinds.set(e,kt(t,this.rewinds.get(e)??t));for(let n of[this.kept,this.session])n?.rewind(
e,t)}merge(e){if(this.isCleared)return;let{kept:t}=this;for(let[n,s]of[...e.left.map(([o,i])=>[o,mo(i)]),...e.cursors]){let o=this.rewinds.get(n);t.set(n,Al(void 0,t.progress(n),o===void 0?s:go(s,o)))}}saved(){
return{...this.kept.saved(),isResumed:this.kept.isResumed}}};function wp(r,e,t){let{statement:n,verdict:s}=rn(r,e,t);return x(e.operation.kind==="Homes"&&s?.kind==="Homes"&&s.homes.every(Gt),"Shape"),{statement:n,verdict:s}}function yp(r,e,t){let[{operation:n},
{statement:s,verdict:o}]=[e,rn(r,e,t)];return x(n.kind==="HandOff","Shape"),x(o?.kind==="Handoff"||o?.kind==="Attempt"&&n.attempt===null,"Shape"),{statement:s,verdict:o}}function By(r){if(!(r instanceof ie&&Xt(r.errors).some(e=>nt(e,"Unavailable"))))throw r;return{kind:"Problem",value:{kind:"Busy",retry_after_ms:0}}}async function ut(r,e,t,n){let s="no answer",o=async a=>{
for(let c=1;;c++){let f=await r.call(e,{signal:a}).then(({first:l})=>l,By);if(f.kind===t)return f;if(s=f.kind==="Problem"?fs(f.value):new _e("Shape"),f.kind!=="Problem"||f.value.kind!=="Busy")return null;
await It(Math.min(f.value.retry_after_ms,An)+On(c),a)}},i=await mt(a=>[o(a)],n,ce());if(i)return i;throw s instanceof Ue||s instanceof Dt?s:new ie([new rt(r.addresses.join(),s)])}var Ml=class extends Error{name="ChainFull";constructor(){super(`the group's chain has ${A.records} records, so its server and its owner can no longer change`)}};function er({user:r},e){return r.links.
to(e.server,[e])}function ba({directory:r}){if(!r.authority)throw new ie([]);return r.authority}async function wr({directory:r}){return r.chain??r.locate()}async function qt(r){let{requester:e,directory:t}=r,
{value:n,hangUp:s}=await e.ask({kind:"Homes"},wp,{signal:ce()});s();let{homes:o,last:i}=n.answer.verdict;t.expect(0,[...t.hints,...o]);let{chain:a}=n;return a.has(i)||(a=await t.locate()),a.has(i)||(a=
await sn(r,ba(r))),{chain:a,homes:o}}async function sn({user:r,directory:e},t,n){let s=n??{kind:"Chain",group:e.group,...e.held};return e.learn((await ut(t,s,"Chain",r.timeLimitMs)).value,t.server)}function Bn({
key:r},e){if(e.owner!==r.public)throw new Z("NotAllowed");return e}function tr(r,e){let{first:t,phrase:n}=r.key;if(Bn(r,e).provisions.owner_key===t.public)return t;if(!n)throw new ft("NeedsPhrase");return n.
recovery()}function va({key:r},e){return r.credential&&{certificate:r.credential,signature:r.sign(e)}}function yo({group:r,last:e,records:t}){if(t.length>=A.records)throw new Ml;return{version:ir,group:r,
previous:e}}async function vs(r,e,t,n){let s=tr(r.user,e).signed(E.amendment,{...yo(e),change:t}),o=n?{kind:"Appoint",amendment:s,hint:n}:{kind:"Amend",value:s};return sn(r,ba(r),o)}var Rl=2e3;async function xo(r){let{user:e,directory:t}=r,[n,s]=[e.key.certificate?.recovery,t.authority];if(!n||!s||!e.protectsOwnership||t.chain?.provisions.owner_key===n)return;let o=await sn(r,s);
if(o.provisions.owner_key!==e.key.public)return;if((await vs(r,o,{kind:"OwnerKey",value:n})).provisions.owner_key===e.key.public)throw new Z("StaleChain")}async function Tl(r,{streams:[e]}){!e||!r.user.
key.certificate||(e.member.keys.recovery===null&&await r.requester.presentKey({signal:ce()}),e.member.role==="Owner"&&await xo(r))}async function xp(r,e){r.user.key.certificate&&await mt(()=>[Tl(r,e).
catch(()=>{})],Rl,ce())}function Il(r){return r==="DeadlinePassed"||r==="Unsettled"?"Keep":r==="DeadlineTooFar"?"Sign":"Fail"}function bp(r,e,t){return e<=r?"Keep":t?"Sign":"Fail"}function vp(r){let e=r.findIndex(t=>t!==r[0]);
return e<0?r.length:e}function kp(r,e){return(Number(r.isDiscarded)-Number(e.isDiscarded)||r.signings-e.signings||r.changes-e.changes)>0}var _l=1024,Cy=me({Waiting:{},Sent:{record:S,position:N},Refused:{refusal:ii},Unknown:{},Lost:{},Discarded:{}}),Ny=R({id:we,number:N,signings:I,changes:I,stream:S,authorHash:S,since:N,status:Cy,addressed:P(
dt)}),Ep=T(Ny);function Ll(r){return r.status.kind==="Waiting"&&r.addressed!==null}var ka=class{changed;byId=new Map;lastNumber=0n;constructor(e){this.changed=e}all(){return[...this.byId.values()]}get(e){
return this.byId.get(e)}add(e){if(!this.trim(_l-1))throw new RangeError(`${_l} entries are waiting in the outbox already`);let t=++this.lastNumber;this.byId.set(e.id,{...e,number:t,signings:0,changes:0,
since:0n,status:{kind:"Waiting"}}),this.changed()}change(e,t){this.byId.get(e.id)===e&&(this.byId.set(e.id,{...e,...t,changes:e.changes+1}),this.changed())}merge(e){let t=i=>({...i,isDiscarded:i.status.
kind==="Discarded"}),n=({signings:i,changes:a,status:c,addressed:f})=>`${i} ${a} ${c.kind} ${f?.entry.signature}`,s=e.filter(i=>{let a=this.byId.get(i.id);return!a||n(a)!==n(i)&&!kp(t(a),t(i))});if(s.
length===0)return;for(let i of s)this.byId.set(i.id,i);let o=this.all().sort((i,a)=>Number(i.number-a.number)||(i.id<a.id?-1:1));this.byId=new Map(o.map(i=>[i.id,i])),this.lastNumber=o.at(-1)?.number??
0n,this.trim(_l),this.changed()}trim(e){for(let t of this.byId.values()){if(this.byId.size<=e)break;t.status.kind!=="Waiting"&&this.byId.delete(t.id)}return this.byId.size<=e}};var Bl=({addressed:r})=>r.entry.deadline!==0,Cl=({addressed:r})=>r.entry.content.kind==="Create";function Nl({stream:r,entry:e}){return{stream:r,entry:{...e,deadline:0}}}function Sp(r){return[...new Set(
r.map(({stream:t})=>t))].map(t=>r.filter(n=>n.stream===t))}function Ap({streams:r},e){return r.find(({state:t})=>t.head.stream===e)}async function Op(r){await Promise.allSettled(r),await Promise.all(r)}
var Ea=class{group;parts;items;constructor(e,t,n){this.group=e,this.parts=t,this.items=n}get hasWork(){return this.items.all().some(e=>this.mayBeLost(e)||Ll(e))}async round(){let{group:e,items:t}=this;
(this.waiting().some(Bl)||t.all().some(f=>this.mayBeLost(f)))&&await this.review();let{requester:n,reader:s,keeper:o}=this.parts,i=f=>Cl(f)||s.heads.has(f.stream);(!n.time.isKnown||!this.waiting().every(
i))&&await e.snapshot();let a=n.deadline();for(let f of this.batches().flat())Bl(f)||this.sign(f,a);let c=this.batches();await o.persist(),await Op(c.map(f=>this.send(f.filter(l=>t.get(l.id)===l)))),await o.
persist()}mayBeLost({status:e}){return e.kind==="Sent"&&this.group.chain?.continues(e.record)===!1}waiting(){return this.items.all().filter(Ll)}batches(){let e=t=>vp(t.map(({addressed:n})=>n.entry.deadline));
return Sp(this.waiting()).map(t=>t.slice(0,Math.min(e(t),A.entries)))}sign(e,t){let[{id:n,chain:s},{key:o},{content:i,annex:a}]=[this.group,this.parts.user,e.addressed.entry],c=o.signerOf(i,!1),f={...e.
addressed.entry,deadline:t,annex:{...a,signer:c}},l=Cl(e)?Tn(n,f):e.stream,u=o.sign(Jt(n,l,f)),h=this.parts.reader.heads.get(l),d=h&&s?.tenures[h.tenure],m=d?Ce(d,h.position):0n,g=e.signings>0?kt(e.since,
m):m,p={stream:l,entry:{...f,signature:u}};this.items.change(e,{stream:l,addressed:p,since:g,signings:e.signings+1})}async send(e){if(e.length===0)return;let t=this.group.chain?.current.record??Re,n=await this.
group.submit(e.map(({addressed:s})=>s));for(let[s,o]of e.entries()){let i=n[s]??"Unsettled";if(typeof i!="string")this.items.change(o,{status:{kind:"Sent",record:t,position:i.position},addressed:null});else if(Il(
i)==="Sign")this.items.change(o,{addressed:Nl(o.addressed)});else if(Il(i)==="Fail"){let a=i==="NotMember"?o.addressed:Nl(o.addressed);this.items.change(o,{status:{kind:"Refused",refusal:i},addressed:a})}}}async review(){
await this.parts.keeper.persist();let{directory:e}=this.parts,{breaks:t}=e,n=await this.group.snapshot();if(t!==e.breaks)return this.review();this.takeBackLost(n),await Op(Sp(this.waiting().filter(Bl)).
map(s=>this.search(s,n)))}takeBackLost(e){let[{chain:t},{losses:n}]=[this.group,this.parts.requester];if(!t)return;let s=new Map(n.lost(t).map(o=>[dr(o.addressed.entry),o]));for(let o of this.items.all()){
let{status:i,stream:a}=o;if(i.kind!=="Sent"||!this.mayBeLost(o))continue;let c=s.get(o.authorHash);if(c)n.dismiss(c),this.items.change(o,{status:{kind:"Waiting"},addressed:c.addressed});else{let f=t.has(
i.record)&&Ap(e,a)?.numbering.has(i.position)!==!1;this.items.change(o,{status:f?{...i,record:t.current.record}:{kind:"Lost"}})}}}async search(e,t){let n=Ap(t,e[0]?.stream),s=n?await this.commitsOf(e,
n):new Map,o=n&&await this.group.read(n.state.head.stream,{kind:"From",start:0n,count:0});for(let i of e){let a=s.get(i.authorHash),c=a&&this.group.chain?.tenures[a.header.tenure]?.record;if(c){let{stream:h,
entry:d,position:m,header:g}=a;d&&this.parts.requester.losses.noteOwn(c,m,g.time,i.addressed),this.items.change(i,{stream:h,status:{kind:"Sent",record:c,position:m},addressed:null});continue}let f=o?o.
numbering.position(o.member.floor)<=i.since:Cl(i),l=bp(i.addressed.entry.deadline,t.statement.value.time,f);if(l==="Keep")continue;let u=l==="Fail"?{kind:"Unknown"}:i.status;this.items.change(i,{status:u,
addressed:Nl(i.addressed)})}}async commitsOf(e,{state:t}){let n=e.map(({addressed:c})=>c.entry),[s,o]=[new Set(e.map(c=>c.authorHash)),new Map],i=Math.max(...n.map(({deadline:c})=>c)),a=n.every(({content:c})=>c.
kind==="Message")?"messages":"pages";for await(let c of this.group[a](t.head.stream,e.map(({since:f})=>f).reduce(kt))){for(let f of c)s.has(f.header.author)&&o.set(f.header.author,f);if(o.size===s.size||
c.some(({header:f})=>f.time>i))break}return o}};var Mp=256,Pl=class extends Error{item;name="NotSent";constructor(e){super(e?`the outbox could not send it: ${e.failure}`:"the outbox has no such item"),this.item=e}};function Rp({id:r,stream:e,authorHash:t,
status:n,addressed:s}){let o={id:r,stream:e,authorHash:t,content:s?.entry.content??null,position:null,failure:null};return n.kind==="Discarded"?[]:n.kind==="Waiting"?[{...o,status:"Waiting"}]:n.kind===
"Sent"?[{...o,status:"Sent",position:n.position}]:[{...o,status:"Failed",failure:n.kind==="Refused"?n.refusal:n.kind}]}var Sa=class{group;parts;problem=null;saved=new ka(()=>this.changed());courier;listeners=new Set;isTelling=!1;isClosed=!1;isInUse=!1;pause=null;constructor(e,t){
this.group=e,this.parts=t,this.courier=new Ea(e,t,this.saved)}async add(e,t,n){if(!Xe(e,Mp))throw new RangeError(`an id has at most ${Mp} bytes`);if(!ss(n))throw new RangeError("the content is beyond \
the protocol's limits");if(tn(n)||In(n))throw new RangeError("that content is signed for the stream as it is now, so `write` it");if(!this.saved.get(e)){let s=ha(this.parts.user.key,this.group.id,t,n,
0),o=je(dt,ne(dt,s));this.saved.add({id:e,stream:t,addressed:o,authorHash:dr(o.entry)})}this.wake(),await this.parts.keeper.persist()}async addText(e,t,n){return this.add(e,t,{kind:"Message",content_type:"\
text/plain",body:or(n)})}async createCircle(e,t,n="SinceJoin"){return await this.add(e,Re,{kind:"Create",name:t,history:n,profile:{name:"",home:null}}),(await this.landed(e)).stream}landed(e){return new Promise(
(t,n)=>{let s=()=>{let i=this.get(e);i?.status!=="Waiting"&&(o(),i?.status==="Sent"?t(i):n(new Pl(i)))},o=this.onChange(s);s(),this.isInUse=!0,this.start()})}get(e){let t=this.saved.get(e);return t&&Rp(
t)[0]}items(){return this.saved.all().flatMap(Rp)}onChange(e){return this.listeners.add(e),()=>this.listeners.delete(e)}retry(e){let t=this.saved.get(e);return t?.addressed&&t.status.kind!=="Waiting"&&
this.saved.change(t,{status:{kind:"Waiting"}}),this.wake(),this.parts.keeper.persist()}discard(e){let t=this.saved.get(e);return t&&this.saved.change(t,{status:{kind:"Discarded"},addressed:null}),this.
parts.keeper.persist()}wake(){this.isInUse=!0,this.hasten()}hasten(){this.pause?.abort(),this.start()}close(){this.isClosed=!0,this.pause?.abort()}start(){this.pause||!this.isInUse||(this.pause=new AbortController,
queueMicrotask(()=>{this.run()}))}async run(){for(let e=0;this.courier.hasWork&&!this.isClosed;){this.pause=new AbortController;let t=this.saved.all().filter(({status:s})=>s.kind==="Waiting");this.problem=
await this.courier.round().then(()=>null,s=>s),this.changed(),t.some(({id:s})=>this.saved.get(s)?.status.kind!=="Waiting")||!this.courier.hasWork?e=0:await ta(++e,this.pause.signal)}this.pause=null}changed(){
this.isTelling||(this.isTelling=!0,queueMicrotask(()=>{this.isTelling=!1;for(let e of this.listeners)e()}))}};var Hy={BelowFloor:"is from before you last joined, and holds no message or name of yours",Lost:"was lost when the group went on from a copy",PastHead:"is past the stream's head",Withheld:"has been pu\
rged already",NoMessage:"holds no message, name or topic",NotOwn:"was written by someone else"},Ul=class extends Error{position;reason;name="NotRetracted";constructor(e,t){super(`nothing was retracted\
: position ${e} ${Hy[t]}`),this.position=e,this.reason=t}};async function Tp(r,e,t,n){let{page:s,member:o,state:i,numbering:a}=await r.read(t,{kind:"From",start:n,count:1}),c=l=>new Ul(n,l);if(n<a.position(
o.floor)){let[l]=await r.own(t,a.index(n));if(!l||a.position(l[0])!==n)throw c("BelowFloor");return{kind:"Retract",position:n,salt_hash:l[1]}}if(s[0]?.position!==n)throw c(n>a.position(i.head.position)?
"PastHead":"Lost");let{entry:f}=s[0];if(!f||fo(f))throw c("Withheld");if(f.content.kind!=="Message"&&!f.annex.covers.some(Boolean))throw c("NoMessage");if(f.author!==e)throw c("NotOwn");return{kind:"R\
etract",position:n,salt_hash:E.salt(f.salt)}}var Aa=class{addHint(e){if(!Gt(e))throw new RangeError("a hint has 1 to 8 addresses, each as host:port");this.parts.directory.expect(0,[e])}learn(e){return this.parts.directory.learn(e)}async time(){let{
requester:e}=this.parts;return e.time.isKnown||await e.learnTime(ce()),e.time.guess()}async member(e,t){return(await this.members(e,[t])).get(t)??null}async create(e,t="SinceJoin"){let{user:n}=this.parts,
s={name:n.name,home:n.home?.server??null};await this.write(this.id,{kind:"Create",name:e,history:t,profile:s}).catch(async o=>{if(!(o instanceof Z&&o.refusal==="NoAccess")||(await this.snapshot()).streams.
length===0)throw o}),await xo(this.parts).catch(()=>{})}async createCircle(e,t="SinceJoin"){let{entry:n}=await this.sign(Re,{kind:"Create",name:e,history:t,profile:{name:"",home:null}}),s={stream:Tn(this.
id,n),entry:n},[o]=await this.submit([s]);if(typeof o=="string")throw ur(s,o);return s.stream}async invite(e=[this.id],t={}){let{validForS:n=7*86400,uses:s=null}=t;if(e.length<1||e.length>A.entries)throw new RangeError(
`a link invites to 1 to ${A.entries} streams`);if(!(n>0&&(s??1)>0))throw new RangeError("validForS and uses must be more than 0");let o=await qt(this.parts),i={expires:Math.min(await this.time()+Math.
ceil(n),2**32-1),uses:s},c=[...new Set(e)].sort((u,h)=>+(h===this.id)-+(u===this.id)).map(u=>[u,new xt]),f=c.map(([u,h])=>this.write(u,{kind:"Invite",key:h.public,terms:i})),l=(await Promise.allSettled(
f)).filter(u=>u.status==="rejected");if(l[0])throw l.length<f.length?new kn(l[0].reason):l[0].reason;return Ip(this.parts,o,c.map(([u,h])=>[u,h.exportSeed()]))}async link(e){return Ip(this.parts,await qt(
this.parts),e)}revoke(e,t){return this.write(e,{kind:"Revoke",key:t})}pauseInvite(e,t,n){return this.write(e,{kind:"PauseInvite",key:t,is_paused:n})}rateInvite(e,t,n){return this.write(e,{kind:"RateIn\
vite",key:t,per_minute:n})}add(e,t){return this.write(e,{kind:"Offer",user:t})}accept(e){return this.write(e,{kind:"Accept"})}decline(e){return this.write(e,{kind:"Decline"})}leave(e){return this.write(
e,{kind:"Leave"})}send(e,t,n){return this.write(e,{kind:"Message",content_type:t,body:n})}async retract(e,t){return this.write(e,await Tp(this,this.parts.user.key.public,e,t))}purge(e,t){return this.write(
e,{kind:"Purge",ranges:t})}kick(e,t){return this.write(e,{kind:"Kick",user:t})}ban(e,t){return this.write(e,{kind:"Ban",user:t})}unban(e,t){return this.write(e,{kind:"Unban",user:t})}setRole(e,t,n){return this.
write(e,{kind:"SetRole",user:t,role:n})}set(e,t){return this.write(e,{kind:"Set",value:t})}setName(e){return this.write(this.id,{kind:"SetName",value:e})}setHome(){return this.write(this.id,{kind:"Set\
Home",value:this.parts.user.home?.server??null})}setProfile(e){return this.write(this.id,{kind:"SetProfile",value:e})}};function Ip({user:r,directory:e},{chain:t,homes:n},s){let{group:o,current:i,last:a}=t,
f=[e.card?.value.hint??e.hints.find(({server:u})=>u===i.server)??[],r.homeHint??[],n].flat(),l=f.filter((u,h)=>f.findIndex(({server:d})=>d===u.server)===h);return Gi({group:o,tenure:i.number,hints:l.slice(
0,A.hints),invites:s,last:a,web:e.card?.value.web??null})}var Oa={alone:1e4,relayed:6e5};function Py({purpose:r,is_relayed:e,answered_ago:t},{standing:n,failing_for:s}){let{alone:o,relayed:i}=Oa;return n==="Home"||n==="Authority"||r==="Upkeep"&&(t??1/0)<i?null:
r==="FirstCheck"?o:r==="Check"?Math.min(Math.max(s??i,o),i):e?n==="Former"?null:i:o}function _p(r,e){let[t,n]=[Py(r,e),e.asked_ago??1/0];return t===null||n<t/2?"No":n<t?"Soon":r.is_relayed&&["FirstChe\
ck","Check"].includes(r.purpose)?"One":"Now"}function Lp(r,e){let t=e-r*1e3;return Math.abs(t)<Oa.alone?Math.max(t,0):null}function Bp({witness:r,time:e,record:t,path:n,signature:s},o){let i=(c,f)=>E.vouchNode(c<f?[c,f]:[f,c]),a=n.reduce(i,E.vouchLeaf(t));return o.has(t)?[r,E.vouch({witness:r,time:e,root:a}),s]:null}var Ma=class{last=null;set(e){this.last={time:e,steadyMs:performance.now(),wallMs:Date.now()}}get isKnown(){let{last:e}=this;return e!==null&&Math.abs(Date.now()-e.wallMs-(performance.now()-e.steadyMs))<
1e4}guess(){let{last:e}=this;return e?Math.floor(e.time+(performance.now()-e.steadyMs)/1e3):Ra()}};function Ra(){return Math.min(Math.max(Math.floor(Date.now()/1e3),0),2**31)}var Uy=1e3,Cp=["Soon","One","Now"],Dy=1e4,Np={least:30,most:3600},Hp=R({first:I,last:I});function Pp({first:r,last:e}){return Math.min(Math.max(e-r,Np.least),Np.most)}function Fy(r,e){return{first:r?Math.
max(r.first,e-2*Pp(r)):e,last:e}}function jy(r){let e=Ra()-r.last;return e>=0&&e<Pp(r)}var bo=class{steadyMs;wallMs;constructor(e=0){[this.steadyMs,this.wallMs]=[performance.now()-e,Date.now()-e]}get elapsedMs(){
return Math.max(performance.now()-this.steadyMs,Math.abs(Date.now()-this.wallMs))}},Ta=class{user;directory;hasTakenVouch=!1;asked=new WeakMap;answered=null;constructor(e,t){this.user=e,this.directory=
t}wanted(e,t){let{card:n,held:s}=this.directory,i=(this.user.vouches?this.sourcesDue(e,t,Cp):[]).map(({server:a})=>a).slice(0,gi);return e==="Direct"?{witnesses:i,held:[s.known,n?.value.serial??0n]}:i.
length>0?{witnesses:i,held:null}:null}askAhead(e,t){this.user.vouches||this.ask(e,t)}async takeStaples(e,t,n,s){let{directory:o}=this;try{s.chain&&t==="Direct"&&o.learn(s.chain,e.server)}catch{}let{chain:i}=o;
if(!i||!this.user.vouches)return;let a=this.sourcesDue(t,n,Cp).flatMap(c=>{let f=s.vouches.find(({witness:h})=>h===c.server),l=f?Lp(f.time,Date.now()):null;if(!f||l===null||l>=(this.asked.get(c)?.at.elapsedMs??
1/0))return[];let u=Bp(f,i);return u?[{source:c,ageMs:l,claim:u}]:[]});if(!(a.length===0||!await Ui(a.map(({claim:c})=>c)))){for(let{source:c,ageMs:f}of a)this.heard(c,f);this.hasTakenVouch=!0}}async wait(e,t,n,s){
this.ask(e,t);let o=this.directory.sourceLinks().flatMap(c=>{let f=this.asked.get(c);return f?.awaited?[{server:c.server,asked:f}]:[]});o.length>0&&await ls(Promise.all(o.map(({asked:c})=>c.awaited)),
Math.min(Uy,n/2),s);let[{silences:i},a]=[this.directory,Ra()];for(let{server:c,asked:f}of o.filter(({asked:l})=>l.awaited))f.awaited=null,i.set(c,Fy(i.get(c),a));this.answered=new bo}heard(e,t){this.asked.
set(e,{at:new bo(t),isSilent:!1,failingSince:null,awaited:null}),this.directory.silences.delete(e.server)}sourcesDue(e,t,n){let{directory:s}=this,[o,i]=[s.usable,this.user.home?.server??null],a=e==="H\
ome"&&s.isRelay(i),c={purpose:t,is_relayed:a,answered_ago:this.answered?.elapsedMs??null},f=l=>l===i?"Home":l===o?.current.server?"Authority":o?.tenures.some(u=>u.server===l)?"Former":"Other";return[...new Set(
s.sourceLinks())].filter(l=>{let u=this.asked.get(l),h=u?.failingSince?u.failingSince.elapsedMs-u.at.elapsedMs:null,d=u?.at.elapsedMs??null;return n.includes(_p(c,{standing:f(l.server),asked_ago:d,failing_for:h}))})}ask(e,t){
if(!this.directory.usable)return;let n=this.sourcesDue(e,t,["One"]),s=n.splice(Math.floor(Math.random()*n.length),1);for(let o of[...this.sourcesDue(e,t,["Now"]),...s])this.question(o)}question(e){let{
directory:t}=this,[n,s]=[this.asked.get(e),t.silences.get(e.server)],o={at:new bo,isSilent:!0,failingSince:n?.failingSince??null,awaited:null},a=jt(c=>t.ask(e,{...c,isErrand:!1,isUrgent:!0}),Dy,ce(),e).
then(({outcome:c})=>{[o.isSilent,o.awaited]=[c==="Silent",null],o.failingSince=c==="Answered"?null:o.failingSince??o.at,c==="Answered"&&t.silences.delete(e.server),e.server!==t.chain?.current.server&&
e.disconnect()});!n?.isSilent&&!(s&&jy(s))&&(o.awaited=a),this.asked.set(e,o)}};var Up=5,Dp={group:S,chain:Kt,hints:T(Ve)},Fp={...Dp,heads:T(ao),receipts:T(ao),cursors:T(ye(S,kl))},jp={...Fp,isResumed:Ge,left:T(ye(S,N))},qp={...jp,own:T(S),statements:T(ae(ar)),unused:I,silences:T(
ye(_,Hp))},$p=R({...qp,left:T(ye(S,kl)),losses:qd,outbox:Ep,markers:T(Fi)}),qy=R(qp),$y={numberings:[],aside:[],own:[]},Ky=R(jp),Wy=R(Fp),zy=R({...Dp,heads:T(Kr),cursors:T(ye(S,N))});function vo({heads:r,
receipts:e,own:t,statements:n}){let s=new Map(n.flatMap(a=>Qt(a).map(({id:c})=>[`${a.value.tenure} ${c}`,a]))),o=new Set(t),i=a=>({...a,isOwn:o.has(a.id),statement:s.get(`${a.tenure} ${a.id}`)});return{
heads:r.map(i),receipts:e.map(i)}}function Kp(r){return os.encode(ne(ye(ht,$p),[Up,{...r,unused:0}]))}function Fl(r){try{let e=os.decode(r.trim());if(e[0]===Up)return je($p,e.subarray(1));if(e[0]===4)
return Wp(je(qy,e.subarray(1)));if(e[0]===3)return Dl(je(Ky,e.subarray(1)));if(e[0]===2){let t=je(Wy,e.subarray(1));return Dl({...t,isResumed:t.cursors.length>0,left:[]})}if(e[0]===1){let t=je(zy,e.subarray(
1)),n=t.chain.records.filter(({kind:i})=>i==="Handoff").length,s=t.heads.map(i=>({...i,tenure:n})),o=zp(t.cursors);return Dl({...t,heads:s,receipts:[],cursors:o,isResumed:o.length>0,left:[]})}}catch{}
throw new RangeError("this is not a saved group, or it is from another version")}function Dl(r){return Wp({...r,own:r.receipts.map(({id:e})=>e),statements:[],silences:[],unused:0})}function Wp(r){return{
...r,left:zp(r.left),losses:$y,outbox:[],markers:[]}}function zp(r){return r.map(([e,t])=>[e,nn(t)])}var Vp=72,Vy=A.deadlineS-60;function Gp({homeHint:r},e){let t=[...r?[r]:[],...e.filter(({server:n})=>n!==r?.server)];return{heads:[],homes:t.slice(0,A.mandateHomes),statements:[]}}async function Xp(r,e,t){
let{requester:n,reader:s,directory:o}=r,{value:i,hangUp:a}=await n.ask({kind:"Heads"},xs,{signal:ce()});a();let{heads:c,receipts:f}=vo(s.saved()),l=f.toSorted((p,w)=>(w.statement?.value.time??0)-(p.statement?.
value.time??0)),u=[...c,...l].filter(p=>p.tenure===t&&p.id!==Re),[h,d]=[[],new Set],m=A.mandateHeads*Vp;for(let{stream:p,statement:w}of[{stream:o.group,statement:i.answer.statement},...u]){if(w?.value.
tenure!==t||d.has(p))continue;let[y,{length:b}]=[Gy(w.value,n.time.guess()),ne(ae(ar),w)];if(!(!y.includes(p)||b>m)){m-=b;for(let k of y)d.add(k);if(h.push(w)===A.mandateStatements)break}}let g=new Set(
h.flatMap(Qt).map(({id:p})=>p));return{...e,statements:h,heads:u.filter(({id:p})=>!g.has(p)).slice(0,m/Vp)}}function Gy({heads:r,verdicts:e,request:t,tenure:n,time:s},o){let i=t?r.map(({stream:c})=>({
stream:c,time:s})):[],a=e.flatMap(c=>c.kind==="Committed"&&c.value.tenure===n?[c.value]:[]);return[...i,...a].filter(c=>o<=c.time+Vy).map(({stream:c})=>c)}var Ia=5e3,Xy=1024;async function ko(r,e,t){try{return await t()}catch(n){if(n instanceof ie&&await ql(r,e))return t();throw n}}async function ql(r,e){let t=r.directory.chain?.current;return t?.server===
e.server&&Jp(r,t.number,e,ce())}async function Yp(r,e,t,n){do await It(Ia,n);while(!await Jp(r,e,t,n))}async function Zp(r,e,t){return(await jl(r,er(r,t),e,null,ce()))?.kind==="Parcel"}async function Jp(r,e,t,n){
let{user:s,directory:o}=r,i=o.chain?.tenures[e-1]?.server;if(!i)return!1;let a=s.cards.get(i)?.value,c=[...a?[{...a.hint,web:a.web}]:[],...o.savedHints],f=null;for(let l=0;l<Xy;l++){let u=await jl(r,er(
r,t),e,f,n);if(u?.kind==="Chain")return o.learn(u.value,t.server).tenures[e]?.server===t.server;if(u?.kind!=="Parcel")break;let h=await jl(r,s.links.to(i,c),e-1,u.value,n);if(h?.kind!=="Parcel")break;
f=h.value}return!1}async function jl(r,e,t,n,s){let o=await wr(r),i={server:e.server,group:o.group,tenure:t,parcel:n},a={kind:"Deliver",value:tr(r.user,o).signed(E.delivery,i)};return(await mt(f=>[e.call(
a,{signal:f}).catch(()=>null)],r.user.timeLimitMs+Ia,s))?.first??null}function ve(r,e){return r<<e|r>>>32-e}function $l(r,e,t,n,s){let o=Af(r,e,!1);if(e&&(Vr(o,t)||Vr(o,n)))throw new RangeError("output overlapping key or nonce is not supported");if(e&&s&&Vr(o,s))throw new RangeError("output overlapping AAD \
is not supported");return o}var Qp=4194304,Ot=1/4194304,Yy=1/4294967296;function em(r,e){let t=0;for(let o=0;o<5;o++){let i=r[e+o]+t;t=Math.floor(i*Ot),r[e+o]=i-t*Qp}let n=r[e+5]+t;t=Math.floor(n/1048576),r[e+5]=n-t*1048576;let s=r[e]+t*5;t=Math.floor(s*Ot),r[e]=s-t*Qp;for(let o=1;o<
5;o++){let i=r[e+o]+t;t=i>>>22,r[e+o]=i&4194303}n=r[e+5]+t,t=n>>>20,r[e+5]=n&1048575,s=r[e]+t*5,t=s>>>22,r[e]=s&4194303,r[e+1]+=t}function Zy(r){let e=r[6],t=r[7],n=r[8],s=r[9],o=r[10],i=r[11],a=20*t,
c=20*n,f=20*s,l=20*o,u=20*i;r[12]=e*e+t*u+n*l+s*f+o*c+i*a,r[13]=e*t+t*e+n*u+s*l+o*f+i*c,r[14]=e*n+t*t+n*e+s*u+o*l+i*f,r[15]=e*s+t*n+n*t+s*e+o*u+i*l,r[16]=e*o+t*s+n*n+s*t+o*e+i*u,r[17]=e*i+t*o+n*s+s*n+
o*t+i*e,em(r,12)}function Kl(r,e,t){let n=r[0],s=r[1],o=r[2],i=r[3],a=r[4],c=r[5],f=r[6],l=r[7],u=r[8],h=r[9],d=r[10],m=r[11],g=r[12],p=r[13],w=r[14],y=r[15],b=r[16],k=r[17],M=20*l,v=20*u,F=20*h,G=20*
d,z=20*m,W=20*p,H=20*w,te=20*y,Y=20*b,U=20*k;for(let X=0;X<t;X+=8){let O=e[X],L=e[X+1],D=e[X+2],V=e[X+3],Q=e[X+4],se=e[X+5],re=e[X+6],fe=e[X+7];n+=O&4194303,s+=(O>>>22|L<<10)&4194303,o+=(L>>>12|D<<20)&
4194303,i+=D>>>2&4194303,a+=(D>>>24|V<<8)&4194303,c+=V>>>14|262144;let Ne=Q&4194303,Ye=(Q>>>22|se<<10)&4194303,He=(se>>>12|re<<20)&4194303,We=re>>>2&4194303,it=(re>>>24|fe<<8)&4194303,Je=fe>>>14|262144,
Mt=n*g+s*U+o*Y+i*te+a*H+c*W+Ne*f+Ye*z+He*G+We*F+it*v+Je*M,br=n*p+s*g+o*U+i*Y+a*te+c*H+Ne*l+Ye*f+He*z+We*G+it*F+Je*v,Dr=n*w+s*p+o*g+i*U+a*Y+c*te+Ne*u+Ye*l+He*f+We*z+it*G+Je*F,ln=n*y+s*w+o*p+i*g+a*U+c*Y+
Ne*h+Ye*u+He*l+We*f+it*z+Je*G,Dn=n*b+s*y+o*w+i*p+a*g+c*U+Ne*d+Ye*h+He*u+We*l+it*f+Je*z,Fn=n*k+s*b+o*y+i*w+a*p+c*g+Ne*m+Ye*d+He*h+We*u+it*l+Je*f,jn=Mt*Ot|0,qn=br*Ot|0,$n=Dr*Ot|0,Kn=ln*Ot|0,jc=Dn*Ot|0,qc=Fn*
Ot|0,No=(Mt&4194303)+qc*20,Ho=(br&4194303)+jn,Po=(Dr&4194303)+qn,un=(ln&4194303)+$n,ke=(Dn&4194303)+Kn,Ee=(Fn&4194303)+jc;n=(No&4194303)+(Ee>>>22)*20,s=(Ho&4194303)+(No>>>22),o=(Po&4194303)+(Ho>>>22),
i=(un&4194303)+(Po>>>22),a=(ke&4194303)+(un>>>22),c=(Ee&4194303)+(ke>>>22)}r[0]=n,r[1]=s,r[2]=o,r[3]=i,r[4]=a,r[5]=c}function _a(r,e,t,n,s,o=262144){let i=r[6],a=r[7],c=r[8],f=r[9],l=r[10],u=r[11],h=20*
a,d=20*c,m=20*f,g=20*l,p=20*u,w=r[0]+(e&4194303),y=r[1]+((e>>>22|t<<10)&4194303),b=r[2]+((t>>>12|n<<20)&4194303),k=r[3]+(n>>>2&4194303),M=r[4]+((n>>>24|s<<8)&4194303),v=r[5]+(s>>>14|o),F=w*i+y*p+b*g+k*
m+M*d+v*h,G=w*a+y*i+b*p+k*g+M*m+v*d,z=w*c+y*a+b*i+k*p+M*g+v*m,W=w*f+y*c+b*a+k*i+M*p+v*g,H=w*l+y*f+b*c+k*a+M*i+v*p,te=w*u+y*l+b*f+k*c+M*a+v*i,Y=F*Ot|0,U=G*Ot|0,X=z*Ot|0,O=W*Ot|0,L=H*Ot|0,D=te*Ot|0,V=(F&
4194303)+D*20,Q=(G&4194303)+Y,se=(z&4194303)+U,re=(W&4194303)+X,fe=(H&4194303)+O,Ne=(te&4194303)+L;r[0]=(V&4194303)+(Ne>>>22)*20,r[1]=(Q&4194303)+(V>>>22),r[2]=(se&4194303)+(Q>>>22),r[3]=(re&4194303)+
(se>>>22),r[4]=(fe&4194303)+(re>>>22),r[5]=(Ne&4194303)+(fe>>>22)}function Wl(r,e,t,n,s,o){e&=268435455,t&=268435452,n&=268435452,s&=268435452,r.fill(0,0,6),r[6]=e&4194303,r[7]=(e>>>22|t<<10)&4194303,
r[8]=(t>>>12|n<<20)&4194303,r[9]=n>>>2&4194303,r[10]=(n>>>24|s<<8)&4194303,r[11]=s>>>14,o&&Zy(r)}function tm(r,e,t,n){em(r,0);let s=r[0],o=r[1],i=r[2],a=r[3],c=r[4],f=r[5],l=s+5,u=l>>>22;l&=4194303;let h=o+
u;u=h>>>22,h&=4194303;let d=i+u;u=d>>>22,d&=4194303;let m=a+u;u=m>>>22,m&=4194303;let g=c+u;u=g>>>22,g&=4194303;let p=f+u;u=p>>>20,p&=1048575;let w=-u,y=~w;s=s&y|l&w,o=o&y|h&w,i=i&y|d&w,a=a&y|m&w,c=c&
y|g&w,f=f&y|p&w;let b=0;for(let k=0;k<4;k++){b=(k===0?(s|o<<22)>>>0:k===1?(o>>>10|i<<12)>>>0:k===2?(i>>>20|a<<2|c<<24)>>>0:(c>>>8|f<<14)>>>0)+e[k]+Math.floor(b*Yy);let v=b|0;t[n+k*4]=v,t[n+k*4+1]=v>>>
8,t[n+k*4+2]=v>>>16,t[n+k*4+3]=v>>>24}}function Eo(r,e,t,n,s,o=20){let i=r[0],a=r[1],c=r[2],f=r[3],l=e[0],u=e[1],h=e[2],d=e[3],m=e[4],g=e[5],p=e[6],w=e[7],y=s,b=t[0],k=t[1],M=t[2],v=i,F=a,G=c,z=f,W=l,H=u,te=h,Y=d,U=m,X=g,O=p,L=w,D=y,V=b,Q=k,
se=M;for(let fe=0;fe<o;fe+=2)v=v+W|0,D=ve(D^v,16),U=U+D|0,W=ve(W^U,12),v=v+W|0,D=ve(D^v,8),U=U+D|0,W=ve(W^U,7),F=F+H|0,V=ve(V^F,16),X=X+V|0,H=ve(H^X,12),F=F+H|0,V=ve(V^F,8),X=X+V|0,H=ve(H^X,7),G=G+te|
0,Q=ve(Q^G,16),O=O+Q|0,te=ve(te^O,12),G=G+te|0,Q=ve(Q^G,8),O=O+Q|0,te=ve(te^O,7),z=z+Y|0,se=ve(se^z,16),L=L+se|0,Y=ve(Y^L,12),z=z+Y|0,se=ve(se^z,8),L=L+se|0,Y=ve(Y^L,7),v=v+H|0,se=ve(se^v,16),O=O+se|0,
H=ve(H^O,12),v=v+H|0,se=ve(se^v,8),O=O+se|0,H=ve(H^O,7),F=F+te|0,D=ve(D^F,16),L=L+D|0,te=ve(te^L,12),F=F+te|0,D=ve(D^F,8),L=L+D|0,te=ve(te^L,7),G=G+Y|0,V=ve(V^G,16),U=U+V|0,Y=ve(Y^U,12),G=G+Y|0,V=ve(V^
G,8),U=U+V|0,Y=ve(Y^U,7),z=z+W|0,Q=ve(Q^z,16),X=X+Q|0,W=ve(W^X,12),z=z+W|0,Q=ve(Q^z,8),X=X+Q|0,W=ve(W^X,7);let re=0;n[re++]=i+v|0,n[re++]=a+F|0,n[re++]=c+G|0,n[re++]=f+z|0,n[re++]=l+W|0,n[re++]=u+H|0,
n[re++]=h+te|0,n[re++]=d+Y|0,n[re++]=m+U|0,n[re++]=g+X|0,n[re++]=p+O|0,n[re++]=w+L|0,n[re++]=y+D|0,n[re++]=b+V|0,n[re++]=k+Q|0,n[re++]=M+se|0}var _r=Uint32Array.of(1634760805,857760878,2036477234,1797285236),Et=new Uint32Array(8),rr=new Uint32Array(3),on=new Uint32Array(4),Jy=on.subarray(1),an=new Uint8Array(64),De=new Uint32Array(an.buffer),
lm=new Uint8Array(4096),rm=new Int32Array(lm.buffer),Lr=new Float64Array(18),Cn=new Uint32Array(4),zl=new Uint8Array(16);function st(r,e){return r[e]|r[e+1]<<8|r[e+2]<<16|r[e+3]<<24}var Qy=4294967294*64;function nm(r){if(r>Qy)throw new Error("arx: counter overflow")}function sm(r,e,t){r.length!==32&&pt(r,32,"arx key");for(let n=0;n<
8;n++)Et[n]=st(r,n*4);if(t){if(e.length!==24)throw new Error("arx: extended nonce must be 24 bytes");for(let n=0;n<4;n++)on[n]=st(e,n*4);Eo(_r,Et,Jy,De,on[0]),Et[0]=De[0]-_r[0]|0,Et[1]=De[1]-_r[1]|0,Et[2]=
De[2]-_r[2]|0,Et[3]=De[3]-_r[3]|0,Et[4]=De[12]-on[0]|0,Et[5]=De[13]-on[1]|0,Et[6]=De[14]-on[2]|0,Et[7]=De[15]-on[3]|0,rr[0]=0,rr[1]=st(e,16),rr[2]=st(e,20)}else{if(e.length!==12)throw new Error("arx: \
nonce must be 12 or 16 bytes");rr[0]=st(e,0),rr[1]=st(e,4),rr[2]=st(e,8)}}function om(r,e){let t=r.length,n=t-t%64,s=1;if(n>0)if(cr&&((r.byteOffset|e.byteOffset)&3)===0){let i=js(r),a=js(e),c=n/4;for(let f=0;f<
c;f+=16,s++){Eo(_r,Et,rr,De,s);for(let l=0;l<16;l++)a[f+l]=i[f+l]^De[l]}}else for(let i=0;i<n;i+=64,s++){Eo(_r,Et,rr,De,s),cr||$s(De);for(let a=0;a<64;a++)e[i+a]=r[i+a]^an[a]}let o=t-n;if(o>0){Eo(_r,Et,
rr,De,s),cr||$s(De);for(let i=0;i<o;i++)e[n+i]=r[n+i]^an[i]}}function im(r){let e=r.length,t=0;if(e>=128&&cr){let o=e-e%32;if((r.byteOffset&3)===0)Kl(Lr,new Int32Array(r.buffer,r.byteOffset,o/4),o/4),
t=o;else{for(;t<o;){let i=Math.min(4096,o-t);lm.set(r.subarray(t,t+i)),Kl(Lr,rm,i>>>2),t+=i}rm.fill(0)}}let n=e-e%16;for(;t<n;t+=16)_a(Lr,st(r,t),st(r,t+4),st(r,t+8),st(r,t+12));let s=e-n;if(s>0){De.fill(
0,0,4);for(let o=0;o<s;o++)an[o]=r[n+o];_a(Lr,st(an,0),st(an,4),st(an,8),st(an,12))}}function am(r,e,t,n,s){let o=e?e.length:0,i=cr&&(r.length>=128||o>=128);if(s){for(let a=0;a<4;a++)Cn[a]=st(s,16+a*4)>>>
0;Wl(Lr,st(s,0),st(s,4),st(s,8),st(s,12),i)}else Eo(_r,Et,rr,De,0),Cn[0]=De[4],Cn[1]=De[5],Cn[2]=De[6],Cn[3]=De[7],Wl(Lr,De[0]|0,De[1]|0,De[2]|0,De[3]|0,i);o>0&&im(e),r.length>0&&im(r),_a(Lr,o|0,Math.
floor(o/4294967296)|0,r.length|0,Math.floor(r.length/4294967296)|0),tm(Lr,Cn,t,n)}function cm(r){Et.fill(0),rr.fill(0),on.fill(0),De.fill(0),Lr.fill(0),Cn.fill(0),r&&zl.fill(0)}function fm(r){return r===
void 0?void 0:pt(r,void 0,"AAD").subarray(0,r.length)}function ex(r){return(e,t,n,...s)=>(Ks(s,!0),{encrypt(o,i){let a=fm(n),c=o.length;nm(c);let f=$l(c+16,i,e,t,a),l=f.subarray(0,c);try{sm(e,t,r);let u=o;
return i&&Vr(o,l)&&o.byteOffset<l.byteOffset&&(l.set(o),u=l),om(u,l),am(l,a,f,c),f}finally{cm(!1)}},decrypt(o,i){let a=fm(n),c=o.length-16;nm(c);let f=$l(c,i,e,t),l=o.subarray(0,c),u=o.subarray(c);try{
if(sm(e,t,r),am(l,a,zl,0),!bi(u,zl))throw new Error("invalid tag");let h=l;return i&&Vr(l,f)&&l.byteOffset<f.byteOffset&&(f.set(l),h=f),om(h,f),f}finally{cm(!0)}}})}var um=vi({blockSize:64,nonceLength:12,tagLength:16,withAAD:!0},ex(!1));var tx="00".repeat(64),rx=ye(S,T(qe));function Ba(r){return{...r,entries:r.entries.slice(0,1)}}var La=class{to;#e;#t;constructor(e,t=new xt){this.to=e,this.#e=t.public;try{let n=bn.utils.toMontgomerySecret(
Fe(t.exportSeed()));this.#t=ze(Zh.getSharedSecret(n,bn.utils.toMontgomery(Fe(e))))}catch{this.#t=null}}seal(e){if(!this.#t)return Ba(e);let t=e.entries.slice(1).map(({entry:c})=>c.signature),n=e.entries.
map((c,f)=>f?{...c,entry:{...c.entry,signature:tx}}:c),s=ne(rx,[E.submit({...e,entries:n}),t]),o=E.parcelKey({use:"parcel",shared:this.#t,receiver:this.to,salt:e.nonce}),a=um(Fe(o),new Uint8Array(12)).
encrypt(Rt(ne(I,s.length),s));return{...e,entries:n,sealed:{from:this.#e,parcel:{salt:e.nonce,bytes:a}}}}};function hm(r,{recovery:e,appointment:t,number:n,key:s,signature:o}){return[[r,E.appointment([r,e]),t],[e,E.certificate({user:r,number:n,key:s}),o]]}function dm({author:r,content:e,annex:{signer:t},signature:n},s,o){
let i=t.kind==="Certified"?t.value:null,a=[...i?hm(r,i):[],...e.kind==="Certify"?hm(e.user,e.certificate):[]],c=f=>!o.has(f.join())&&o.add(f.join());return[[i?.key??r,s,n],...a.filter(c)]}var nx={ReadOnly:"read_only",SlowS:"slow_s",NoCircles:"no_circles",Guarded:"guarded",Heir:"heir",Closed:"closed"};function Ca(r,e){let{content:t,version:n}=e;if(t.kind==="Create")return{...r,guarded:n>=
at};if(t.kind==="Set"&&t.value.kind==="Rule"){let{kind:o,value:i}=t.value.value;return{...r,[nx[o]]:i}}return r.heir&&(t.kind==="PassOwnership"||gs(e)===r.heir)?{...r,heir:null}:r}function sx(r){if(r.
kind!=="Set")return["Message","Create","Join","SetName","SetProfile","Invite","Offer","Accept"].includes(r.kind);let{kind:e,value:t}=r.value;return e==="Name"||e==="Topic"||e==="Key"&&t!==null}function Vl(r){
return r.kind!=="Purge"?r.kind==="Set"&&r.value.kind==="RetentionS":r.ranges.reduce((e,{start:t,end:n})=>e+be(n)-be(t),0n)>A.purgePositions}function Na(r){return r.kind!=="Set"?r.kind==="SetRole"||r.kind===
"PassOwnership":r.value.kind==="Rule"&&["Guarded","Heir","Closed"].includes(r.value.value.kind)}function pm(r,e,t){return r.closed&&sx(e)?"GroupClosed":r.read_only&&t==="Member"&&e.kind==="Message"?"R\
eadOnly":r.guarded&&t!=="Owner"&&Vl(e)?"Guarded":null}var Ha=r=>[`Owner ${r}`,`Moderator ${r}`];function Pa({author:r,content:e}){return e.kind==="Expire"?`Retention ${e.retention_s}`:Vl(e)?`Eraser ${r}`:Na(e)?`Owner ${r}`:e.kind==="Purge"||e.kind==="Set"?
`Moderator ${r}`:null}function mm(r,e){if(!e?.startsWith("Eraser"))return r.has(e);let t=n=>r.has(e.replace("Eraser",n));return t("Owner")||t("Moderator")&&r.has("Unguarded")}function gm({author:r,content:e}){
if(e.kind==="Create")return e.history==="Full"?Ha(r):[...Ha(r),"Floor"];if(e.kind==="PassOwnership")return Ha(e.user);if(e.kind==="SetRole")return e.role==="Moderator"?[`Moderator ${e.user}`]:[];let t=e.
kind==="Set"?e.value:null;return t?.kind==="RetentionS"&&t.value!==null?[`Retention ${t.value}`]:t?.kind==="Rule"?t.value.kind==="Guarded"&&!t.value.value?["Unguarded"]:[]:In(e)?["Floor"]:[]}function ox(r,{
joined:e,joined_at:t}){return gm(r).includes("Floor")&&Yd(r)<e&&r.deadline<=t+A.deadlineS}function wm(r,e,t,n,s){let[{group:o,records:i,tenures:a},c]=[r,e!==r.group],f=i[0]?.kind==="Genesis"?i[0].charter.
value:null,l=Qd(c?e:f?.salt??""),h=(!c||l!==null||t?.floor===0n?n:[]).flatMap(({entry:p})=>p?.content.kind==="Purge"||p?.content.kind==="Expire"?[Pa(p)]:[]);if(t?.floor&&l==="Full"&&x(s.some(p=>ox(p,t)),
"Warrant"),h.length===0&&s.length===0)return;let d=i.flatMap(p=>p.kind==="Owner"?[p.change.value.owner]:[]),m=new Set(c||!f?[]:[f.owner,...d].flatMap(Ha));l===null&&m.add("Unguarded");let g=new Set(a.
map(({key:p})=>p));for(let p of s){let[{author:w,content:y},b]=[p,gm(p)],k=()=>c?Tn(o,p)===e:w===f?.owner,M=y.kind==="PassOwnership"&&c&&g.has(w);x(b.length>0&&(y.kind==="Create"?k():M||mm(m,Pa(p))),"\
Warrant");for(let v of b)m.add(v)}x(h.every(p=>mm(m,p)),"Warrant")}function Ua({stream:r,index:e,id:t}){return{stream:r,position:e,id:t}}function*Gl(r,e){for(let t=0;t<e&&r.left>0;t++){let n=r.left>=2?r.number(2):Number.POSITIVE_INFINITY;if(n>r.left)return yield null;
yield r.take(n)}}function ym(r){return r.kind!=="Withheld"&&r.changes[0]?.kind==="Settings"}function Xl({entry:r},e){x(r?.content.kind!=="Expire"||r.content.retention_s===e.retention_s,"Entry")}var cn=class{chain;signed=[];isOwedASlot=!1;constructor(e){
this.chain=e}skip(e,t,n,s=!1){x(n!=="Full"&&!this.isOwedASlot,"Skipped");let o=ip(e,t);this.isOwedASlot=t.last.kind==="Id",x(o.stream===e.stream,"Head"),x(o.tenure===e.tenure,"Tenure");let[i,a]=[e.messages,
o.messages],c=n==="Heads"||s&&xl(a)===xl(i),f=a===i||c&&ys(a)>ys(i);return x(f&&o.roots.settings===e.roots.settings,"Skipped"),o}link(e,t,n=A.slots){return this.linkEach(e,[...Gl(new Bt(t),n+1)],n)}linkEach(e,t,n){
x(t.length>=1&&t.length<=n,"Range");let s=e,o=t.map(i=>{x(i,"Malformed");let a=je(Qu,i);x(!(this.isOwedASlot&&ym(a)),"Skipped"),this.isOwedASlot=!1;let c=ap(s,a),{header:f}=c,[l,u]=[this.chain.tenures[s.
tenure],this.chain.tenures[f.tenure]];s=c.tip,x(l&&u,"Tenure");let[{stream:h,position:d},m,g]=[f,s.previous,s.roots.settings],p=a.kind!=="Withheld"&&a.changes.some(({kind:k})=>k==="Roster"),w=f.class!==
"Message"&&f.class!=="Purge"&&!ym(a),y={stream:h,position:Ce(u,d),index:d,id:m,header:f,settingsRoot:g,isSkippable:w,changesRoster:p};if(a.kind==="Withheld")return{...y,entry:null,purge:Ce(u,0n)+a.purge};
let{content:b}=a.entry;if(b.kind==="Loss"){let k=u.copied!==null&&u.number>l.number;x(k&&b.first_lost===Ce(l,d),"Tenure")}return this.checkEntry(a.entry,f),{...y,entry:a.entry,purge:a.kind==="Full"?null:
Ce(u,0n)+a.purge}});return this.signed.push(...o),{tip:s,commits:o}}checkEntry(e,t){let{content:n}=e,{group:s,tenures:o}=this.chain;if(x(e.version>=jr&&e.version<=zn,"Malformed"),x(Jd(s,e,t),"Entry"),
n.kind==="Loss"&&n.owner&&x(t.stream===s&&n.owner.user===o[t.tenure]?.owner,"Entry"),x(!uo(n)||e.author===o[t.tenure]?.key,"Author"),n.kind!=="Seal")return;let i=o[t.tenure+1];x(n.position===t.position&&
n.previous===t.previous,"Seal"),x(!i||n.server===i.server&&i.copied===null,"Seal")}walk(e,{span:t,skips:n},s=!1){let[o,i]=[[],new Bt(t.slots)],a=sp(this.chain.group,e,t.opening);for(let f of Gl(new Bt(
n),1/0)){x(f,"Malformed");let l=je(xf,f),u=Math.min(Number(l.positions.start-a.tree.size),A.slots+1),h=this.linkEach(a,[...Gl(i,u)],A.slots-o.length);o.push(...h.commits),a=this.skip(h.tip,l,"Messages",
s)}let c=this.link(a,i.take(i.left),A.slots-o.length);return{tip:c.tip,commits:[...o,...c.commits],lastRun:a}}span(e,t,n=new Uint8Array,s=!1){let{tip:o,commits:i}=this.walk(e.stream,{span:t,skips:n},s);
return x(e.tree.descendsFrom(o.tree,t.closing),"Head"),i}single(e,t){let[n,...s]=this.span(e,t);return x(n&&s.length===0,"Shape"),n}justify(e,t,n,s){x(n.purges.length<=s.length,"Shape");let o=n.purges.
map(l=>this.single(e,l));Yl(s,o);for(let l of o)l.settingsRoot===e.roots.settings&&Xl(l,t);let[i,a]=[n.span.opening.position,s.at(-1)?.index??0n],c=({index:l})=>i<=l&&l<a,f=new Map([...o.filter(c),...s].
map(l=>[l.index,l]));return s.splice(0,s.length,...[...f.values()].sort((l,u)=>Number(l.index-u.index))),o.filter(l=>!c(l))}warrant(e,t,n,s){wm(this.chain,e,t,n,s);for(let o of s)this.signed.push({stream:e,
entry:o})}async finish(){let{group:e}=this.chain,t=new Set,n=this.signed.flatMap(({stream:s,entry:o})=>o?dm(o,Jt(e,s,o),t):[]);return x(await Ui(n),"Author"),Td}};function Yl(r,e=[]){let t=new Map([...r,
...e].map(n=>[n.index,n]));for(let n of r){if(n.purge===null)continue;let s=t.get(n.purge-(n.position-n.index));x(s&&vm(s,n),"Withheld")}}function xm(r){let e=({header:t,entry:n},s)=>{let o=r[s-1];return o&&
ma(o.header.messages,n)!==t.messages};return r.filter(e).at(-1)}function bm(r){let e=r.filter(({header:t})=>t.class==="Purge");return r.map(t=>{let n=t.entry&&e.find(s=>Da(s,t));return n?{...t,entry:null,
purge:n.position}:t})}function Nn({entry:r},e){return r?.content.kind==="Add"?r.content.user===e?r.author:null:r?.content.kind==="Loss"?r.content.owner?.is_admitted&&r.content.owner.user===e?r.author:
null:r?.author===e&&["Create","Join","Accept"].includes(r.content.kind)?e:null}function Da(r,e){return e.header.class==="Message"&&vm(r,e)}function vm(r,e){let{entry:t}=r,{position:n,header:s}=e;if(!t||
r.stream!==e.stream||r.index<=e.index)return!1;let{content:o}=t;switch(o.kind){case"Retract":return o.position===n&&E.author([t.author,o.salt_hash])===s.author;case"Purge":return o.ranges.some(({start:i,
end:a})=>i<=n&&n<a);case"Expire":return s.class!=="Message"?!1:n<o.before&&Math.min(s.time+o.retention_s,2**32-1)<=r.header.time;default:return!1}}function km(r,e,{head:t,known:n,page:s}){let o=s&&ix(r,e,s),i=t??o;return i?[n&&{start:n.header.position,before:n.peaks,ids:[vt(n.header).id],closing:n.closing},o].flatMap(c=>c?[{...c,header:i.header,
peaks:i.peaks}]:[]):[]}function ix(r,e,t){try{let{commits:n,lastRun:s}=new cn(r).walk(e,t),[o,i]=[s.tree.size,n.at(-1)?.header],a=n.filter(({index:u})=>u>=o).map(({id:u})=>u),c=u=>u.peaks.map(({hash:h})=>h),
[f,l]=[c(s.tree),c(Em(s.tree,a.slice(0,-1)))];return i?{header:i,peaks:l,start:o,before:f,ids:a,closing:t.span.closing}:null}catch(n){if(n instanceof _e)return null;throw n}}function Em(r,e){return e.
reduce((t,n)=>t.push(n),r)}function Sm({header:r,peaks:e,start:t,before:n,ids:s,closing:o}){let[i,a]=[pr.EMPTY.fill(r.position,e),pr.EMPTY.fill(t,n)];return!a||i?.root()!==r.tree?!1:i.push(vt(r).id).descendsFrom(
Em(a,s),o)}function Fa({header:r,start:e,ids:t},{stream:n,position:s,id:o}){return n===r.stream&&(t[Number(s-e)]??o)!==o}function Am(r){let e=je(zr,r),t=is.verify(e.group,e.records);if(e.kind==="Branches"){let{group:u,records:h,current:d}=t,[m,g]=[e.first,e.second].map(p=>t.followedBy([p])?.last);return x(m&&g,"Signatur\
e"),x(m!==g&&e.first.kind!=="Loss"&&e.second.kind!=="Loss","NoConflict"),{stream:u,position:BigInt(h.length),tenures:[d.number,d.number]}}if(e.kind==="Fork"||e.kind==="OtherPast"){let[u,h]=[ya(t,e.first),
ya(t,e.second)],d=e.kind==="Fork"?ax(u,h):cx(u,h,e.past),[m,g]=[t.tenures[u.value.tenure],t.tenures[h.value.tenure]];return x(d&&m&&m.loss===g?.loss,"NoConflict"),{stream:d.stream,position:Ce(m,d.position),
tenures:[u.value.tenure,h.value.tenure]}}let n=ya(t,e.statement),{tenure:s}=n.value,{stream:o,entry:i}=e.seal,a=i.content;x(a.kind==="Seal","NoConflict");let c=Jt(t.group,o,i);x(i.author===t.tenures[s]?.
key&&St(i.author,c,i.signature),"Signature");let f=Qt(n).find(u=>u.stream===o&&u.position>a.position);x(f,"NoConflict");let l=Ce(t.tenures[s]??t.current,f.position);return{stream:o,position:l,tenures:[
s,s]}}function ax(r,e){let t=Qt(e);return Qt(r).find(({stream:n,position:s,id:o})=>t.some(i=>i.stream===n&&i.position===s&&i.id!==o))}function cx(r,e,t){let n=vt(t.header),s=e.value.heads.some(o=>mr(o,
n))&&Sm(t);return Qt(r).find(o=>s&&Fa(t,o))}var fx=4096,ja=class{first;latest;wasSet=!1;lie;constructor(e,t){this.first=e,this.latest=e,this.lie=t}set(e){this.latest=e,this.wasSet=!0}claim(e){e!==void 0&&(x(this.latest===void 0||this.latest===e,
this.lie),this.latest=e,this.wasSet||(this.first=e))}};function Om({entry:r,settingsRoot:e}){if(!(r?.content.kind!=="Set"||r.content.value.kind!=="History"))return{isFull:r.content.value.value==="Full",
rootAfter:e}}function Mm(r,e){return r&&e?e.isFull===(r===e.rootAfter):void 0}var qa=class{tenure=0;edges=new Map;check(e,{state:{tip:t,settings:n},member:{floor:s,joined:o},page:i}){let[a,c]=[i[0],i.
at(-1)];if(!a||!c)return;this.tenure!==e.current.number&&this.edges.clear(),this.tenure=e.current.number;let[f,l]=[this.edges.get(a.header.previous),this.edges.get(c.id)],u=new ja(f?.retentionS,"Entry"),
h=new ja(f?.isFull,"Membership"),d=f?.root;for(let g of i){let[p,w]=[g.entry?.content,Om(g)];if(p?.kind==="Create")for(let b of[u,h])b.set(void 0);h.claim(Mm(d,w)),w&&h.set(w.isFull),p?.kind==="Set"&&
p.value.kind==="RetentionS"&&u.set(p.value.value),p?.kind==="Expire"&&u.claim(p.retention_s),d=g.settingsRoot,d===t.roots.settings&&(u.claim(n.retention_s),h.claim(n.full_since!==null)),g.index===o&&o>
0n&&h.claim(s<o);let y=this.edges.get(g.id);u.claim(y?.retentionS),h.claim(y?.isFull),h.claim(Mm(d,y?.next))}this.edges.size>=fx&&this.edges.clear();let m=Om(a);this.edges.set(a.header.previous,{...f,
retentionS:u.first,isFull:h.first,next:m}),this.edges.set(c.id,{...l,retentionS:u.latest,isFull:h.latest,root:d})}};var Zl=A.slots,Jl=class{last=null;users=new Set;check({header:e,entry:t,position:n,id:s},o){let{last:i,users:a}=this;if(i&&n<=i.position||((i?.id!==e.previous||e.class==="Seal"||a.size===Zl)&&a.clear(),
this.last={position:n,id:s},!t))return;let[{author:c,content:f},l]=[t,gs(t)],u=Pa(t)!==null&&!(f.kind==="Set"&&f.value.kind==="Key");x(!(u&&a.has(c)&&c!==o),"Entry"),f.kind==="SetRole"&&f.role==="Memb\
er"?a.add(f.user):f.kind==="SetRole"||f.kind==="PassOwnership"?a.delete(f.user):f.kind==="Loss"?a.clear():l&&a.add(l)}},yr=class{entries=new Map;rights=new Map;deposed=new Map;settings=new qa;check(e,t){
for(let n of t){this.checkOnce(e,n),this.checkRight(e,n);let s=this.deposed.get(n.stream)??new Jl;this.deposed.set(n.stream,s),s.check(n,e.tenures[n.header.tenure]?.key)}}checkPage(e,t){this.check(e,t.
page),this.settings.check(e,t)}leave(e){this.rights.delete(e),this.deposed.delete(e)}checkOnce(e,{header:t,entry:n,position:s}){if(t.tenure!==e.current.number||n&&uo(n.content))return;let o=`${t.tenure}\
 ${t.entry} ${t.author}`;x((this.entries.get(o)??s)===s,"Entry"),this.entries.set(o,s),this.entries.size>Zl&&this.entries.delete(this.entries.keys().next().value)}checkRight(e,{header:t,entry:n,stream:s,
id:o}){t.position===0n&&!this.rights.has(s)&&this.rights.set(s,{last:t.previous,roles:new Map,retentionS:null,rules:ff});let i=this.rights.get(s);if(i?.last===t.previous){if(n){let[a]=e.records,c=s===
e.group&&a?.kind==="Genesis"?a.charter.value.owner:void 0,f=n.author===e.tenures[t.tenure]?.key;x(lx(i,n,c)||f&&ux(i,n),"Entry"),dx(i,n)}i.last=o,i.roles.size>Zl&&this.rights.delete(s)}}};function lx({
roles:r,retentionS:e,rules:t},{author:n,content:s},o=n){return s.kind==="Create"?n===o:s.kind==="Expire"?s.retention_s===e:pm(t,s,r.get(n)??"Member")?!1:Na(s)?r.get(n)==="Owner":!hx(s)||r.has(n)}function ux({
roles:r,rules:e},{content:t}){if(t.kind!=="PassOwnership")return!1;let n=e.heir?e.heir===t.user:r.size===0||r.has(t.user);return![...r.values()].includes("Owner")&&n}function hx(r){return r.kind==="Se\
t"?r.value.kind!=="Key":["Add","Offer","Kick","Ban","Unban","Invite","Revoke","Purge","PauseInvite","RateInvite"].includes(r.kind)}function dx(r,e){let[{roles:t},{author:n,content:s},o]=[r,e,gs(e)];if(r.
rules=Ca(r.rules,e),o&&t.delete(o),s.kind==="Create"&&t.set(n,"Owner"),s.kind==="SetRole"&&s.role==="Member"?t.delete(s.user):s.kind==="SetRole"&&t.set(s.user,s.role),s.kind==="PassOwnership"&&t.has(n)&&
t.set(n,"Moderator"),s.kind==="PassOwnership"&&t.set(s.user,"Owner"),s.kind==="Loss"&&s.owner){for(let i of t.keys())t.set(i,"Moderator");t.set(s.owner.user,"Owner")}s.kind==="Set"&&s.value.kind==="Re\
tentionS"&&(r.retentionS=s.value.value)}var px=4096,$a=class{receipts=new aa;disputed=new Map;hindsight=new yr;proof=null;heads=new Map;record(e,t,n=[]){let{tenure:s}=t.value;for(let o of Qt(t))this.note(e,o,s,t);for(let o of n)this.note(e,
Ua(o),s,null);for(let o of this.heads.keys()){if(this.heads.size<=px)break;this.heads.delete(o)}}receive(e){let{tenure:t,verdicts:n}=e.value;for(let s of n)s.kind==="Committed"&&this.receipts.receive(
s.value,{...vt(s.value),tenure:t,isOwn:!0,statement:e})}beyondSeal({group:e,records:t},n,{stream:s,position:o,entry:i}){let a=n.statement??this.heads.get(`${s} ${n.position}`)?.statement;return!a||!i||
n.stream!==s||n.position<=o?null:ne(zr,{kind:"BeyondSeal",group:e,records:t,statement:a,seal:{stream:s,entry:i}})}keepProof(e,t,n){if(n.kind!=="Snapshot")return;let[{group:s,records:o},i]=[e,n.statement],
a=i.value.heads.flatMap(({stream:c},f)=>{let[l,u]=[n.streams[f],[t.get(c)??[],this.receipts.of(c)].flat()];return(l?km(e,c,l):[]).flatMap(h=>u.flatMap(d=>d.statement&&Fa(h,d)?[{first:d.statement,past:h}]:
[]))});for(let{first:c,past:f}of a.sort((l,u)=>u.first.value.tenure-l.first.value.tenure)){let l=ne(zr,{kind:"OtherPast",group:s,records:o,first:c,second:i,past:f});try{this.proof={evidence:l,tenures:Am(
l).tenures};return}catch(u){if(!(u instanceof _e))throw u}}}clear(){this.hindsight=new yr;for(let e of[this.heads,this.disputed,this.receipts])e.clear()}forget(e,t){this.hindsight=new yr,this.receipts.
remove(e,n=>n.tenure===t);for(let[n,{signer:s}]of this.heads)n.startsWith(e)&&s===t&&this.heads.delete(n)}note({group:e,records:t},n,s,o){let{stream:i,position:a,id:c}=n;if(this.disputed.has(i))return;
let f=`${i} ${a}`,l=this.heads.get(f),u=l?.statement,h=m=>new Be(m&&o?ne(zr,{kind:"Fork",group:e,records:t,first:m,second:o}):null);if(l&&l.id!==c)throw h(u);let d=this.receipts.of(i).find(m=>m.position===
a&&m.id!==c);if(d)throw h(d.statement);u||this.heads.set(f,{id:c,signer:s,statement:o})}};var Rm=120,Tm=2;function ks(r){return r==="DeadlinePassed"||r==="DeadlineTooFar"}var Ka=class r{user;directory;router;sealer;ledger=new $a;losses=new fa;time=new Ma;constructor(e,t,n){this.user=e,this.
directory=t,this.router=n}get chain(){return this.directory.chain}get breaks(){return this.directory.breaks}blank(){return new r(this.user,this.directory,this.router)}get userKey(){return this.user.key.
public}get timeLimitMs(){return this.user.timeLimitMs}get restsOnVouches(){return this.router.corroboration.hasTakenVouch&&!this.router.isRelayed}deadline(){return this.time.guess()+Rm}isStale({entry:e}){
return e.deadline<this.time.guess()+Rm/2}async ask(e,t,n){let s=typeof e=="function"?e:()=>e,{kind:o}=s(),i=["Open","Heads","Homes","HandOff"].includes(o)?"live":"history";for(let a=0;;){let c=await this.
exchange(i,n,h=>{let{ask:d,request:m}=this.sign(s(),h,this.deadline());return{request:m,async verify(g,p){if(p.kind!=="Verdicts"||p.value.value.verdicts[0]?.kind!=="Refused"){let b=await t(g,d,p);return{
statement:b.statement,value:b}}let{statement:w,verdict:y}=xa(g,d,p);if(x(y.kind==="Refused","Shape"),y.value==="WrongHome")throw new Z(y.value);return{statement:w,refusal:Wr(y.value)}}}}),{answer:f,chain:l}=c.
value,u=l.current.record===this.directory.chain?.current.record;if(u&&"value"in f)return{...c,value:{...c.value,answer:f.value}};if(c.hangUp(),u&&"refusal"in f&&(!ks(f.refusal)||++a>Tm))throw new Z(f.
refusal)}}async submit(e,t,n=!1){return(await this.verdictsOn(e,t,n)).results}async turnFor(e,t){return ai((await this.verdictsOn([e],t,!1)).statement.value.verdicts[0])}seal(e){let t=this.directory.chain?.
current.key;return!t||e.entries.length<2?Ba(e):(this.sealer?.to!==t&&(this.sealer=new La(t)),this.sealer.seal(e))}async verdictsOn(e,t,n){let{value:s,hangUp:o}=await this.exchange("live",t,f=>{let l=this.
homeToBring(e,f),u={...this.address(f),nonce:zt(16),entries:e,home:l,sealed:null},h=d=>n&&d.kind==="Verdicts"&&d.value.value.verdicts.length===1;return{request:{kind:"Submit",value:n&&this.directory.isRelay(
f)?this.seal(u):u},verify:(d,m)=>fp(d,h(m)?Ba(u):u,m)}});o();let{answer:i,chain:a,breaks:c}=s;c===this.breaks&&this.ledger.receive(i.statement);for(let[f,l]of i.statement.value.verdicts.entries()){let[
u,h]=[e[f],l.kind==="Committed"?l.value:null],d=h&&a.tenures[h.tenure];d&&u?.entry.author===this.userKey&&this.losses.noteOwn(d.record,Ce(d,h.position),h.time,u)}return i}async presentKey(e){for(let t=0;;t++){
let{value:n,hangUp:s}=await this.exchange("live",e,a=>{let{ask:c,request:f}=this.sign({kind:"Heads"},a,this.deadline(),this.user.key.certificate),l=u=>u.kind==="Verdicts"&&u.value.value.verdicts.length>
0;return{request:f,verify:(u,h)=>(l(h)?xa:xs)(u,c,h)}});s();let[o]=n.answer.statement.value.verdicts,i=o?.kind==="Refused"?Wr(o.value):null;if(!i||i==="WrongHome"||i==="WrongKey")return{later:wf(o,"Wr\
ongKey"),mayRead:!i};if(!ks(i)||t===Tm)throw new Z(i)}}askTime(e,t){return this.attempt(this.timeQuestion(e),e,t)}async learnTime(e){(await this.exchange("live",{signal:e},t=>this.timeQuestion(t))).hangUp()}timeQuestion(e){
let{ask:t,request:n}=this.sign({kind:"Open",joins:[],wants:[],tail:null,home:null},e,0);return{request:n,verify:(s,o)=>xa(s,t,o)}}sign(e,t,n,s=this.user.key.credential){let{key:o}=this.user,i=e.kind===
"Open"?{...e,home:this.homeToBring(e.joins,t)}:e,a=zt(16),c=E.nonce(a).slice(0,32),f={...this.address(t),nonce:c,user:o.public,via:t,expires:n,operation:i,certificate:s};return{ask:f,request:{kind:"As\
k",ask:o.signed(E.ask,f),secret:a}}}homeToBring(e,t){let{homeHint:n}=this.user;return!t&&e.some(({entry:s})=>Zd(s.content)===n?.server)?n:null}address(e){let{group:t,tenure:n,chain:s}=this.directory;return{
group:t,tenure:n,record:e?null:s?.tenures[n]?.record??null}}async exchange(e,t,n){let s=await this.router.exchange(e,t,(c,f)=>this.attempt(n(c),c,f));this.directory.isKnownAtHome||=s.isViaHome;let{answer:o,
chain:i,breaks:a}=s.value;try{a===this.breaks&&this.ledger.record(i,o.statement)}catch(c){throw s.hangUp(),c}return this.time.set(o.statement.value.time),s}attempt({request:e,verify:t},n,s){let{directory:o}=this,
{tenure:i,chain:a,breaks:c}=o,f=async d=>{let m=ia(d);m.kind==="Chain"&&o.learn(m.value,a?.current.server);let g=m.kind==="Verdicts"?m.value:"statement"in m?m.statement:null;if(o.tenure>i&&(g?.value.tenure??
i)<o.tenure||c!==o.breaks)return null;let p=o.usable;if(m.kind==="Chain"&&p&&p.current.record!==a?.current.record)return null;if(!p||m.kind==="Chain")throw new lr;return{answer:await t(p,m),chain:p,breaks:c}};
if(!n)return{request:e.kind==="Ask"?{kind:"Ask",value:e.ask}:e,accept:f};let l=a&&!o.isKnownAtHome&&a.records.length<=A.handedRecords,u=Math.min(Math.max(s,0),2**32-1),h=l?o.known:null;return{request:{
kind:"ViaHome",lookup:o.lookup(n),request:e,time_left_ms:u,chain:h},accept:f}}};var mx={Declined:"the target server declined the group",Stalled:"the target server could not be reached, or stalled",CopyFailed:"the target server's copy did not verify",Incompatible:"the target serve\
r speaks another wire version than the group's authority",NoRoom:"the target server has no room for the group",Clocks:"the servers' clocks rule it out"},Hn=class extends Error{outcome;name="HandoffFai\
led";constructor(e){super(`the handoff was abandoned: ${mx[e.kind]}; check with the target's operator and order it again`),this.outcome=e}},Ql=class extends Error{name="HandoffUnknown";constructor(e){
super("the handoff may or may not go on; order it again, or see who governs",{cause:e})}};async function za(r,e,t){let{chain:n,homes:s}=await ko(r,e,()=>qt(r)),o=n.current.server===e.server&&t!=="NewT\
enure",i=n.current;if(o)await eu(r,n,e);else{let a=Gp(r.user,s),c=t==="MoveDespiteLoss"?a:await Xp(r,a,n.current.number);i=await new Wa(r,n,e).carryOut(c)}r.directory.expect(0,[e]);try{return await ko(
r,e,()=>r.requester.learnTime(ce())),i}catch(a){throw o||a instanceof Be?a:new kn(a)}finally{await gx(r,s)}}async function eu(r,e,t){await new Wa(r,e,t,Re).ask(null,ce())}var Wa=class{parts;chain;target;tenure;order;constructor(e,t,n,s=n.
server){this.parts=e,this.chain=t,this.target=n,this.tenure=t.tenures.length,this.order=tr(e.user,t).signed(E.order,{...yo(t),tenure:this.tenure,server:s})}async carryOut(e){let t=await this.attempt(e).
catch(s=>s),n=this.parts.directory.chain?.tenures[this.tenure];if(n?.server!==this.target.server)throw t??new Z("StaleChain");if(n.copied!==null)throw new Z("StaleChain");return n}async ask(e,t){let[{
directory:n,requester:s},{order:o,target:i}]=[this.parts,this],a=()=>{if(n.tenure>=this.tenure)throw new Z("StaleChain");return{kind:"HandOff",order:o,target:i,attempt:e}},{value:c,hangUp:f}=await s.ask(
a,yp,{signal:t,kind:"Direct"});f();let{verdict:l}=c.answer;if(l.kind==="Handoff")throw new Hn(l.value);return l.value}async attempt(e){let{parts:t,chain:n,target:s,tenure:o}=this,i=await this.ask(null,
ce());if(s.server===n.current.server)return this.outcomeOf(i,ce());let a=await this.mandate(i,e);a||t.directory.expect(0,[s]);try{return await mt(f=>[this.outcomeOf(i,f),Yp(t,o,s,f)],1/0,ce())}catch(c){
if(t.directory.tenure>=o||!Im(c))throw c;if(!a)await this.mandate(i,null);else if(c instanceof Hn&&c.outcome.kind==="Declined"){if(nt(a,"Full"))throw new Hn({kind:"NoRoom"});if(!(a instanceof Ue))throw new Hn(
{kind:"Stalled"})}throw c}}mandate(e,t){let{parts:n,chain:s,target:o}=this,i={server:o.server,group:s.group,records:s.records,attempt:e,terms:t},a=tr(n.user,s).signed(E.mandate,i);return ut(er(n,o),{kind:"\
Mandate",value:a},"Done",n.user.timeLimitMs).then(()=>null,c=>c)}async outcomeOf(e,t){for(;;)try{await this.ask(e,t).catch(n=>{if(n instanceof ie)return this.ask(null,t);throw n})}catch(n){if(Im(n)||n instanceof
Be)throw n;if(!(n instanceof ie&&await Zp(this.parts,this.tenure,this.target)))throw new Ql(n)}}};function Im(r){return r instanceof Hn||r instanceof Z&&!ks(r.refusal)}async function gx(r,e){let[{user:t,
directory:n},s]=[r,await wr(r)];if(s.owner!==t.key.public)return;let o=[...n.sourceLinks(),...e.map(c=>er(r,c)),...t.home?[t.home]:[]],i=new Map(o.map(c=>[c.server,c]));i.delete(s.current.server);let a=[
...i].map(([c,f])=>{let l=tr(t,s).signed(E.endorsement,{server:c,group:s.group,chain:n.known});return jt(({signal:u})=>f.call({kind:"Endorse",value:l},{signal:u}),Ia,ce())});await Promise.all(a)}async function Va(r,e){e&&r.directory.expect(0,[e]);try{return await(e?ko(r,e,()=>tu(r)):tu(r))}catch{let t=e?er(r,e):ba(r);return So(r,t,await sn(r,t).catch(()=>wr(r)))}}async function So(r,e,t,n=t){
let{user:s,directory:o}=r,i=tr(s,t).signed(E.lossOrder,wx(t,e.server,n)),[a,c]=[{skipped:0,records:t.records,card:null},va(s,E.lossOrder(i.value))],f={kind:"Reopen",chain:a,order:i,cosignature:c},{value:l}=await ut(
e,f,"Chain",s.timeLimitMs).catch(d=>{throw nt(d,"Stopped")?new At:d}),u=t.rival(l)?.chain;if(u&&t.contest(u)!=="Wins"&&!i.value.overrules)return So(r,e,t,u);let h=o.learn(l,e.server);if(h.last===t.last)
throw new Ue({kind:"NotAllowed"});return h.current.copied!==null&&!t.has(h.current.record)?tu(r):So(r,e,h)}function wx(r,e,t){let n=r.hashes.findIndex((i,a)=>i!==(t.hashes[a]??i)),s={version:ir,group:r.
group,after:r.lastStrong,server:e,overrules:null};if(n<0)return s;let o=ne(T(gt),r.records.slice(n));return{...s,after:t.lastStrong,overrules:{shared:n,records:o,owner:r.owner,...r.provisions}}}async function tu(r){
return await r.requester.learnTime(ce()),(await wr(r)).current}async function _m(r,e){let t=Bn(r.user,(await qt(r)).chain);if(t.provisions.has_standing_order===e)return;if((await vs(r,t,{kind:"Standin\
gOrder",value:e})).provisions.has_standing_order!==e)throw new Z("StaleChain")}async function Bm(r,e){let[{user:t,directory:n},{chain:s,homes:o},i]=[r,await qt(r),e?.server??null],a=!e||`${o[0]?.addresses}`==`${e.addresses}`;if(Bn(t,s).provisions.standby===i&&a)return;let c=await vs(
r,s,{kind:"Standby",value:i},e);if(c.last===s.last&&(n.card&&await eu(r,s,n.card.value.hint),e))throw new Ue({kind:"NotAllowed"});if(c.provisions.standby!==i)throw new Z("StaleChain");e&&n.expect(0,[e])}
async function Cm(r){let{user:e}=r,{group:t,records:n,provisions:s}=Bn(e,await wr(r));if(!s.standby)return null;let o=await Hm(r,s.standby),i={skipped:0,records:n,card:null},a=e.key.first.signed(E.endorsement,
{server:o.server,group:t,chain:i}),c={kind:"Lag",word:a,cosignature:va(e,E.endorsement(a.value))};return{server:o,lagS:(await ut(er(r,o),c,"Lag",e.timeLimitMs)).value}}async function Nm(r,e){let{user:t,
directory:n}=r,s=e??await Hm(r,Lm(await wr(r)));n.expect(0,[s]);let[o,i]=[er(r,s),n.chain],a=i?.owner===t.key.public&&Lm(i)===s.server,c=Bn(t,a?i:await sn(r,o));if(c.provisions.standby===s.server)return So(
r,o,c);if(c.current.server===s.server)return Va(r,s);throw new Z("NoSuchTarget")}function Lm({provisions:r,current:e,records:t}){let s=t.flatMap(o=>o.kind==="Amendment"?[o.amendment.value.change]:[]).
some(({kind:o,value:i})=>o==="Standby"&&i===e.server);return r.standby??(e.copied!==null&&s?e.server:null)}async function Hm(r,e){if(!e)throw new Z("NoSuchTarget");let t=s=>s.server===e,n=r.directory.
hints.find(t)??(await qt(r)).homes.find(t);if(!n)throw new Z("StaleChain");return n}var Ga=class extends Aa{handOff(e){return za(this.parts,e,"NewTenure")}moveTo(e){return za(this.parts,e,"Move")}moveDespiteLoss(e){return za(this.parts,e,"MoveDespiteLoss")}finishHandoff(e){return ql(
this.parts,e)}async passOwnership(e,t){let n=e===this.id?(await qt(this.parts)).chain:null,s=n&&tr(this.parts.user,n).signed(E.ownerChange,{...yo(n),owner:t});return this.write(e,{kind:"PassOwnership",
user:t,record:s})}protectOwnership(){return xo(this.parts)}setStandby(e){return Bm(this.parts,e)}standby(){return Cm(this.parts)}rescue(e){return Nm(this.parts,e)}reopen(e){return Va(this.parts,e)}setStandingOrder(e){
return _m(this.parts,e)}};var Xa="ff".repeat(32);function Ao(r){return BigInt(`0x${r}`)}function Pm(r){return r===Xa?null:(Ao(r)+1n).toString(16).padStart(64,"0")}function Pn(r,e,t,n,s=o=>o){let i=(Array.isArray(n)?n.map(h=>({
first:h,last:h})):[n]).map(({first:h,last:d})=>[Ao(h),Ao(d)]),a=(h,d,m)=>h.filter(([g,p])=>d<=p&&m>=g),c=E.mapLeaf(r),f=[],l=0;function u(h,d,m){let g=e[l++];if(!g)return null;let p=a(m,h,d);switch(g.
kind){case"Empty":return Re;case"Pruned":return p.length>0?null:g.value;case"Leaf":{let w=Ao(E.mapPath(g.key));return w<h||w>d?null:(a(p,w,w).length>0&&f.push([g.key,g.value]),c([g.key,s(g.value)]))}case"\
Branch":{if(h===d)return null;let w=(h+d)/2n,y=u(h,w,p),b=y&&u(w+1n,d,p);return y&&b&&E.mapBranch([y,b])}}}return u(0n,Ao(Xa),i)===t&&l===e.length?f:null}function Um(r,e,t,n){let{operation:s}=e;x(n.kind==="Listing"&&s.kind==="List","Shape");let o=Ir(r,E.ask(e),n.statement),{heads:i}=o.value,{header:a,roots:c,through:f,rows:l}=n,u=vt(a);x(i.length===1&&
mr(u,i[0])&&u.stream===s.stream,"Head"),x(E.state(c)===a.state,"Link.Roots"),x(l.kind===t,"Shape");let h={first:s.from,last:f},d=l.kind==="Roster"?yx(Pn(qr,l.value,c.roster,h,lo)):l.kind==="Bans"?Pn(N,
l.value,c.bans,h):Pn(Zo,l.value,c.invites,h);return x(d,"Rows"),x(d.length>0||f===Xa,"Range"),{statement:o,head:u,rows:d,next:Pm(f)}}function yx(r){return r?.every(([,e])=>en(e.naming))?r:null}function Dm(r,e,t){let[{operation:n},{statement:s,verdict:o}]=[e,rn(r,e,t)];x(n.kind==="Offers"&&o?.kind==="Offers","Shape");let i=o.value,a=({circle:c,name:f},l)=>c>(i[l-1]?.circle??n.after)&&Xe(f,A.
streamNameBytes);return x(i.every(a),"Shape"),{statement:s,offers:i,next:i[A.offers-1]?.circle??null}}function Fm(r,e,t){x(t.kind==="Verdicts","Shape");let n=Ir(r,E.ask(e),t.value),{heads:s,verdicts:o}=n.value,[{operation:i},[a]]=[e,o];x(s.length===0&&o.length===1,"Shape"),x(i.kind==="Seal"&&a?.kind===
"Seal","Shape");let[{stream:c,tenure:f},l]=[i,a.value];return l?(x(l.content.kind==="Seal"&&l.author===r.tenures[f]?.key,"Seal"),x(St(l.author,Jt(r.group,c,l),l.signature),"Seal"),{statement:n,seal:{stream:c,
position:l.content.position,entry:l}}):{statement:n,seal:null}}function ru(r,e){let{members:t}=r.roots,n=r.tree.size-ys(r.messages)-t;return{head:po(r),settings:e,members:t,edits:n<0n?0n:n,tip:r}}function Ya(r){return r.kind==="Read"?r.value:r.kind==="Members"?r.
want:null}async function Oo(r,e,t,n){let{operation:s}=e,o=Ya(s);x(n.kind==="Snapshot"&&(s.kind==="Open"||o),"Shape");let i=Ir(r,E.ask(e),n.statement),{heads:a}=i.value,c=i.value.verdicts.at(-1),f=c?.kind===
"Pages"?c.value:null,l=i.value.verdicts.slice(0,f?-1:void 0),u=l.at(-1),h=new Map(u?.kind==="Returns"?u.value:[]);u?.kind==="Returns"&&l.pop();let d=s.kind==="Open",m=new Map((d?s.wants:o?[o]:[]).map(
v=>[v.stream,v]));x(l.length===(d?s.joins.length:0),"Shape");let g=l.map(v=>(x(v.kind==="Joined"||v.kind==="Refused","Shape"),v.kind==="Refused"?Wr(v.value):null));x(new Set(a.map(v=>v.stream)).size===
a.length&&n.streams.length===a.length,"Shape"),d?x((a[0]?.stream??r.group)===r.group,"Shape"):x(a.length===1&&a[0]?.stream===o?.stream,"Shape");let p=new cn(r),w=0,y=n.streams.map((v,F)=>{let G=a[F],z=G&&
m.get(G.stream),W=z!==void 0&&tp(z.window),{tip:H,commits:te}=kx(r,p,v,G,W);x(la(v.settings)===H.roots.settings&&en(...v.settings.namings),"Settings");let Y=new Rn(v.settings.losses,Ce(r.current,0n));
x(Y.fits(H.tree.size),"Settings");let U=Ex(e.user,H,v),X=s.kind==="Members"?s.users.map(fe=>E.mapPath(fe)):null,O=X?Pn(qr,v.membership,H.roots.roster,X,lo):[];x(O?.every(([,fe])=>en(fe.naming)),"Rows");
let L=h.get(H.stream);x(L===void 0||U.floor<=L&&L<U.joined,"Membership");let V=d&&(H.stream===r.group||(z?.known??null)!==null)?Ax(r,p,H,v):null;Ox(H,U,v,t.get(H.stream));let Q=te??(v.page?p.span(H,v.
page.span,v.page.skips,W):[]),se=[...Q],re=v.page?p.justify(H,v.settings,v.page,Q):[];new yr().checkPage(r,{state:{tip:H,settings:v.settings},member:U,page:Q});for(let fe of Q)Sx(r,fe,e.user,U,v.settings),
x(fe.position===Y.position(fe.index),"Seal");return(v.page||w<A.pagesWeight)&&Mx(Q,z?.window??Tr(0),U.floor,H.tree.size),p.warrant(H.stream,U,[...Q,...re],v.warrants),v.page&&(w+=vx(v.page)),{tip:H,settings:v.
settings,member:U,rows:O??[],numbering:Y,seal:V,page:Q,sent:se}});x(xx(y.map(({sent:v})=>v))===f,"Pages");let b=await p.finish(),k=y.map(({tip:v,settings:F,member:G,rows:z,numbering:W,seal:H,page:te})=>({
state:ru(v,F),member:G,rows:z,numbering:W,firstJoined:h.get(v.stream)??G.joined,seal:H&&b(H),page:te.map(Y=>b(bx(Y,W)))})),M=k.length===mn;return{statement:i,refusals:g,streams:k,mayOmitCircles:M,disputed:[]}}
function jm(r,e){let t=r.streams.filter(e).map(({state:n})=>n.head.stream);return{...r,streams:r.streams.filter(n=>!e(n)),disputed:t}}function xx(r){let e=r.map(t=>{let n=t.flatMap(({purge:o},i)=>o===
null?[]:[[BigInt(i),be(o)]]),s=t.flatMap(({index:o},i)=>{let a=t[i+1]?.index??o;return a>o+1n?[[o+1n,a]]:[]});return t[0]?{start:t[0].index,count:BigInt(t.length),withheld:n,skipped:s}:null});return e.
some(Boolean)?E.pages(e):null}function bx(r,e){return r.purge===null?r:{...r,purge:e.position(be(r.purge))}}function vx({span:r,skips:e,purges:t}){return[r,...t].reduce((n,{slots:s})=>n+s.length+1536,
e.length)}function kx(r,e,t,n,s){let o=a=>{x(a&&mr(vt(a),n),"Head"),x(Ln(a)===r.current.number,"Tenure")};if(t.head){let{header:a,peaks:c,roots:f}=t.head;return o(a),{tip:bl(r.group,a,pr.EMPTY.fill(a.
position,c),f)}}x(n&&t.page?.span.closing.length===0,"Head");let i=e.walk(n.stream,t.page,s);return o(i.commits.at(-1)?.header),i}function Ex(r,{roots:e,tree:t},{settings:n,membership:s}){let o=E.mapPath(
r),i=Pn(qr,s,e.roster,{first:o,last:o},lo)?.[0]?.[1];x(i&&en(i.naming)&&i.floor<=i.joined&&i.joined<t.size,"Membership");let a=n.full_since;return x(a===null||a>i.joined||i.floor===a,"Membership"),i}function Sx(r,e,t,n,{
seal:s}){let[{index:o,header:i},a,c]=[e,e.entry?.content,r.current.number];if(o===n.joined)x(i.time===n.joined_at&&Nn(e,t),"Membership");else if(o===n.floor){let h=a?.kind==="Set"&&a.value.kind==="His\
tory"&&a.value.value;x((a?.kind==="Create"?a.history:h)==="Full","Membership")}let f=e.position>=Ce(r.current,0n),[l,u]=s===null?[f,f]:[o>s,o>=s];x(l===i.tenure>=c&&u===Ln(i)>=c,"Seal")}function Ax(r,e,t,{
seal:n,settings:s}){let o=r.current.number;if(!n)return x(s.seal===null&&(t.stream!==r.group||o===0||r.current.copied!==null),"Seal"),null;let i=e.single(t,n),{header:a}=i;return x(a.class==="Seal"&&Ln(
a)===o&&a.position===s.seal,"Seal"),i}function Ox(r,e,{known:t},n){if(!n||(x(n.position<r.tree.size,"Rollback"),n.position<e.floor||mr(po(r),n)))return;x(t&&n.position<r.tree.size-1n&&mr(vt(t.header),
n),"Fork");let s=pr.EMPTY.fill(n.position,t.peaks);x(s?.root()===t.header.tree&&r.tree.descendsFrom(s.push(n.id),t.closing),"Fork")}function Mx(r,e,t,n){let{start:s,end:o}=ws(e,t,n),[i,a]=[r[0]?.index,
r.at(-1)?.index];if(i===void 0||a===void 0){x(s===o,"Range");return}x(ho(e)||a-i+1n===BigInt(r.length),"Skipped"),x(s<=i&&a<o,"Range"),x(_n(e)?i===s:a===o-1n,"Range"),x(r.filter(({header:c})=>c.class===
"Message").length<=e.count,"Range")}async function nu(r,e,t){let[{head:n},{joined:s}]=[r.state,r.member],o=m=>m.find(({index:g})=>g===s),[i,{stream:a}]=[o(r.page),n],c=i&&Nn(i,e.userKey);if(c)return c;let{breaks:f}=e,l=async(m,g,p)=>{let{
statement:w,streams:y}=await Oo(m,g,new Map(f===e.breaks?[[a,n]]:[]),p),b=o(y[0]?.page??[]),k=b&&Nn(b,g.user);return x(k!==null,"Membership"),{statement:w,admitter:k}},u={stream:a,known:n.position,window:{
kind:"From",start:s,count:1}},{value:h,hangUp:d}=await e.ask({kind:"Read",value:u},l,{signal:t});if(d(),!h.answer.admitter)throw new Z("NoAccess");return h.answer.admitter}function su(r){return r instanceof _e&&["Rollback","Fork"].includes(r.failure)}function qm(r,e){return r instanceof ie&&Xt(r.errors).some(t=>t instanceof _e&&t.failure===e)}function ou(r){return r instanceof
Be||r instanceof ie&&Xt(r.errors).some(su)}var Mo=class extends Error{};async function $m(r,{readAt:e,sealOf:t}){let{state:n,member:s,page:o}=await e(r.position);if(r.position<s.floor||o.some(({id:h})=>h===
r.id))return null;let i=async h=>(await e(h)).page.find(({index:d})=>d===h),[a,c]=[s.floor,n.head.position];for(;a<c;){let h=(a+c)/2n,d=await i(h);if(!d)return null;Ln(d.header)>r.tenure?c=h:a=h+1n}if(a===
s.floor){let h=await t(r.tenure);if(!h||h.position>=s.floor)throw new Mo;return h}let f=await i(a);if(f?.entry?.content.kind!=="Seal"||f.header.tenure!==r.tenure||(await i(a-1n))?.id!==f.header.previous)
return null;let l={stream:f.stream,position:a,entry:f.entry};if(r.position>a)return l;let u=await i(r.position);return u&&u.id!==r.id?l:null}function Km({value:r,signature:e}){let t=Ef(r.heads).slice(0,-1),n=new Map(r.heads.map(({id:s},o)=>[s,o]));return({id:s})=>{let o=n.get(s);if(o===void 0||t.length===0)return;let i=t.map((c,f)=>c[o>>f^
1]??Re),a=[...r.verdicts,{kind:"Among",index:o,siblings:i}];return{value:{...r,heads:r.heads.slice(o,o+1),verdicts:a},signature:e}}}var Za=2*mn,Rx=3*Za;function Wm(r,e){let t=r.hidden();t.sort(([o],[i])=>+(o?.stream===e)-+(i?.stream===e));let n=t.flat().filter(({isOwn:o})=>o),s=t.map(o=>o.filter(({isOwn:i})=>!i)).filter(o=>o.length>
0);for(let o of n.slice(0,-Za))iu(r,[o]);for(let o of s.slice(0,-Za))iu(r,o);Tx(r,s.slice(-Za))}function zm(r,e){let t=new Map;for(let n of r.hidden().flat()){let s=n.statement;if(!(!s||s.value.heads.
length<2)){if(!t.has(s)){let o=e.tenures[s.value.tenure]?.key;t.set(s,o&&bt(o,E.statement,s)?Km(s):null)}n.statement=t.get(s)?.(n)??s}}}function Tx(r,e){let t=e.reduce((n,s)=>n+s.length,0);for(let n of e.
sort((s,o)=>o.length-s.length)){let s=n.slice(0,-1),o=s.at(-1);if(t<=Rx||!o)return;let i=s.reduce((c,{tenure:f})=>Math.max(c,f),0),a=r.floor(o.stream);iu(r,s),r.add({stream:o.stream,position:o.position,
id:Re,tenure:i}),r.setFloor(o.stream,a),t-=s.length-1}}function iu(r,e){let t=new Set(e);e[0]&&r.remove(e[0].stream,n=>t.has(n))}var Es=class{limitMs;running=null;failure=null;constructor(e){this.limitMs=e}async untilDone(e,t,n=performance.now()){let s=!1;for(let o=e();o;o=e()){let[i,a]=[o,this.failure&&this.failure.at>=n?this.
failure:null],c=a?n+this.limitMs-performance.now():1/0,f=l=>[(this.running??this.run(i(l))).then(()=>!0)];if(c<=0||!await mt(f,c,t))throw a?.error;s=!0}return s}run(e){let t=n=>{this.running=null,n instanceof
ie?this.failure={at:performance.now(),error:n}:n===void 0&&(this.failure=null)};return this.running=e.then(()=>t(),t),e}};var Ix=1e3,_x=1e3,Xm=Tr(0),Vm={joins:[],tail:null,expected:[],windowOf:()=>Xm},Qa=class r{requester;cursors;heads=new Map;unasked=new Set;admitted=new Map;merged=new WeakSet;rewinds=0;tailing=!1;checks;pageSlotsMax=A.
slots;constructor(e,t=new bs){this.requester=e,this.cursors=t,this.checks=new Es(e.timeLimitMs)}saved(){let e=i=>[...i].filter(a=>this.lasts(a)),[t,n]=[e(this.heads.values()),e(this.requester.ledger.receipts.
all())],s=n.filter(({isOwn:i})=>i).map(({id:i})=>i),o=new Set([...t,...n].flatMap(({statement:i})=>i??[]));return{heads:t,receipts:n,own:s,statements:[...o]}}restore(e){let{heads:t,receipts:n}=vo(e);for(let s of t)
this.hold(s);for(let s of n)this.requester.ledger.receipts.add(s)}merge(e){let[{heads:t,receipts:n},s]=[vo(e),this.requester.ledger.receipts],o=({stream:i,position:a,tenure:c,id:f})=>{let l=this.heads.
get(i);return(!l||a>l.position&&c>=l.tenure)&&!s.of(i).some(h=>h.id===f)};for(let{stream:i,position:a}of t)s.remove(i,c=>this.merged.has(c)&&c.position<a);for(let i of[...t,...n].filter(o))this.merged.
add(i),s.add(i)}lasts({stream:e,isOwn:t=!1}){return t||!this.unasked.has(e)}has(e){return this.heads.has(e)||this.requester.ledger.receipts.of(e).length>0}hold(e,t,n=[]){let{receipts:s}=this.requester.
ledger,o=this.heads.get(e.stream),i=({id:a})=>a===e.id||a===t?.id||n.some(c=>c.id===a);s.remove(e.stream,i),!o||i(o)?this.heads.set(e.stream,e):s.add(e)}hide(e,t){let{receipts:n}=this.requester.ledger,
s=this.heads.get(e);if(s&&s.position<t&&(this.heads.delete(e),n.add(s)),n.remove(e,o=>o.position<t&&!this.lasts(o)),t===Rr){for(let o of[this.unasked,this.admitted])o.delete(e);this.requester.ledger.hindsight.
leave(e)}n.setFloor(e,t)}snapshotOf({expected:e,windowOf:t,joins:n,tail:s},o){let i=[...new Set([...this.heads.keys(),...e])],a=()=>i.map(c=>this.want(c,t(c)));return this.snapshot(()=>({kind:"Open",joins:n,
wants:a(),tail:s,home:null}),o)}async open(e,t){let{disputed:n}=this.requester.ledger;for(let[s,o]=[new Set(n.keys()),this.rewinds];;)try{return await this.confirmed(e,t)}catch(i){let a=[...n.keys()].
filter(c=>!s.has(c));if(a.length===0||!ou(i)||this.rewinds>o)throw i;for(let c of a)s.add(c)}}async confirmed(e,t,n=[]){let s=await this.snapshotOf(e,t),{streams:o,statement:i}=s.value.answer;for(let a of o){
let{stream:c}=a.state.head;try{this.has(c)||await this.admit(a,i,t.signal),await this.checkReceipts(a,t.signal);let f=e.windowOf(c);_n(f)&&await this.checkFloor(a,f,t.signal)}catch(f){if(s.hangUp(),!Ja(
f)||n.includes(c))throw f;return this.confirmed(e,t,[...n,c])}}return s}async admit(e,t,n){let{head:s}=e.state;await nu(e,this.requester,n)!==this.requester.userKey&&this.unasked.add(s.stream),this.hold(
{...s,tenure:t.value.tenure,statement:t},void 0,e.page)}async probe(e){let{value:t,hangUp:n}=await this.open(Vm,{signal:e});return n(),t.answer}async read(e,t,n,s=!1){let o=[..."start"in t?[t.start]:[],
..."end"in t?[t.end]:[]];for(let i=0;i<3;i++){let a=this.requester.losses.numbering(e),c=await this.readIndexes(e,yl(t,f=>a.index(f)),n,s);if(o.every(f=>c.numbering.index(f)===a.index(f)))return c}throw new ie(
[new rt("the group's authority",new _e("Settings"))])}async readIndexes(e,t,n,s){let o=await this.readPage(e,t,n,s);return await this.checkReceipts(o,n),await this.checkFloor(o,t,n),o}async checkFloor(e,t,n){
let[{stream:s,position:o},{floor:i,joined:a}]=[e.state.head,e.member];t.kind==="MessagesBefore"&&e.page.length>0||i<=ws(t,0n,o+1n).start||this.admitted.get(s)===a||(await nu(e,this.requester,n),this.admitted.
set(s,a))}async makeRoomForReceipt(e,t,n){let{receipts:s}=this.requester.ledger,o=()=>{let i=s.floor(e);return s.within(e,i,Rr).length<Dd?null:s.oldestWindow(e,i,Rr)};try{return await this.readReceipts(
e,Rr,o,t,n)}catch(i){if(!Ja(i)&&!this.requester.ledger.disputed.has(e))throw i;return(await this.snapshotOf(Vm,{signal:t})).hangUp(),await this.readReceipts(e,Rr,o,t,n),!0}}checkReceipts({state:{head:e},
member:t},n){return this.checkReceiptsIn(e.stream,t.floor,e.position,n)}async checkReceiptsIn(e,t,n,s){let{receipts:o}=this.requester.ledger,i=()=>o.oldestWindow(e,kt(o.floor(e),t),n);await this.readReceipts(
e,t,i,s)}readReceipts(e,t,n,s,o){let i=c=>async f=>{let{member:l}=await this.readPage(e,c,f);if(this.requester.ledger.receipts.within(e,t,l.floor).length>0)throw new Z("NoAccess")},a=()=>{let c=n();return c&&
i(c)};return this.checks.untilDone(a,s,o)}async readPage(e,t,n,s=!1){let[o,i]=[Math.min(t.count,this.pageSlotsMax),performance.now()],a=0,c=f=>{a+=f};try{let f=()=>({kind:"Read",value:this.want(e,{...t,
count:o})}),{value:l,hangUp:u}=await this.snapshot(f,{signal:n,isGap:s,heard:c});return u(),o===this.pageSlotsMax&&performance.now()-i<this.requester.timeLimitMs/4&&(this.pageSlotsMax=Math.min(2*o,A.slots)),
l.answer.streams[0]}catch(f){let l=Math.floor(a/A.bodyBytes);if(!(f instanceof ie)||l===0||o<=1)throw f;return this.pageSlotsMax=Math.ceil(Math.min(l,o)/2),this.readPage(e,{...t,count:this.pageSlotsMax},
n,s)}}async*pages(e,t,n,s,{isGap:o=!1,ofMessages:i=!1}={}){for(let a=t,c=n;a<c;){let f={start:a,count:Math.min(Number(c-a),Ix)},l=i?{kind:"MessagesFrom",...f,end:c}:{kind:"From",...f},{page:u,state:h,
numbering:d}=await this.read(e,l,s,o);c=kt(c,d.position(h.head.position+1n));let m=u.filter(({position:p})=>p<c),g=m.at(-1);if(!g)return;yield m,a=g.position+1n}}async members(e,t,n){let s=new Map;for(let o=0;o<
t.length;o+=A.namedUsers){let i=t.slice(o,o+A.namedUsers),a=()=>({kind:"Members",want:this.want(e,Xm),users:i}),{value:c,hangUp:f}=await this.snapshot(a,{signal:n});f();let l=c.answer.streams[0];await this.
checkReceipts(l,n);for(let[u,h]of l.rows)s.set(u,h)}return s}async*list(e,t,n){let s=Re;for(;s!==null;){let o={kind:"List",stream:e,map:t,from:s,rows:_x},[i,{breaks:a}]=[this.heads.get(e),this.requester],
c=[...this.requester.ledger.receipts.of(e),...i?[i]:[]],f=(d,m,g)=>{let p=Um(d,m,t,g);return a===this.requester.breaks&&Gm(c,[p.head]),p},{value:l,hangUp:u}=await this.requester.ask(o,f,{signal:n}).catch(
d=>this.yieldToSeals(d,n,e));u(),this.checkUndisputed(e);let h={...l.answer.head,tenure:l.chain.current.number,statement:l.answer.statement};h.id!==this.heads.get(e)?.id&&this.requester.ledger.receipts.
add(h),await this.checkReceiptsIn(e,h.position,h.position+1n,n),yield*l.answer.rows,s=l.answer.next}}async*offers(e){let t=Re;for(;t!==null;){let{value:n,hangUp:s}=await this.requester.ask({kind:"Offe\
rs",after:t},Dm,{signal:e});s(),yield*n.answer.offers,t=n.answer.next}}want(e,t){return{stream:e,known:this.heads.get(e)?.position??null,window:t}}async yieldToSeals(e,t,n){let{chain:s,ledger:o}=this.
requester;if(!s||!ou(e))throw e;n&&this.checkUndisputed(n),qm(e,"Fork")&&await this.seekProof(t);let i=new r(this.requester.blank()),a=({stream:u,tenure:h})=>h<s.current.number&&!o.disputed.has(u),c=[
...this.heads.values(),...o.receipts.all()].filter(a);c.sort((u,h)=>Number(u.position-h.position));let f=e instanceof Be?[e]:[];for(let u of new Set(c.map(({stream:h})=>h))){let h={readAt:m=>i.readPage(
u,{kind:"From",start:m,count:1},t),sealOf:async m=>{let{value:g,hangUp:p}=await this.requester.ask({kind:"Seal",stream:u,tenure:m},Fm,{signal:t});return p(),g.answer.seal}},d=0n;try{for(let m of c.filter(
g=>g.stream===u)){d=m.position;let g=await $m(m,h);if(!g)continue;let p=c.map(w=>w.tenure===m.tenure?o.beyondSeal(s,w,g):null);f.push(new Be(p.find(Boolean)??null)),this.giveUp(m,kt(m.position,g.position),
i.heads.get(u));break}}catch(m){if(Ja(m))continue;if(m instanceof Mo){u!==s.group&&o.disputed.set(u,d);continue}if(f.length===0)throw m;break}}throw n&&f.length===0&&this.checkUndisputed(n),o.proof?.tenures.
every(u=>u===s.current.number)&&f.every(u=>u===e)&&f.push(new Be(o.proof?.evidence??null)),f.find(({evidence:u})=>u)??f[0]??e}checkUndisputed(e){if(this.requester.ledger.disputed.has(e))throw new Be(null)}withoutDisputed(e){
let{disputed:t}=this.requester.ledger,n=jm(e,({state:s,member:o})=>o.floor<=(t.get(s.head.stream)??-1n));for(let s of t.keys())n.disputed.includes(s)||t.delete(s);for(let s of n.disputed)this.hide(s,Rr);
return n}async seekProof(e){let{requester:t,heads:n}=this,s=async(o,i,a)=>{let c=await Oo(o,i,new Map,a);return t.ledger.keepProof(o,n,a),c};for(let{stream:o,position:i,statement:a}of[...n.values()]){
if(t.ledger.proof)return;if(!a)continue;let c={stream:o,known:null,window:{kind:"From",start:i,count:1}};try{(await t.ask({kind:"Read",value:c},s,{signal:e})).hangUp()}catch(f){if(!Ja(f))return}}}giveUp({
stream:e,tenure:t},n,s){this.heads.get(e)?.tenure===t&&this.heads.delete(e),this.requester.ledger.forget(e,t),s&&this.hold(s),this.cursors.rewind(e,this.requester.losses.numbering(e).position(n)),this.
rewinds++}crossLoss(e,t){let{ledger:n,losses:s}=this.requester;s.setAside(e,[...this.heads.values(),...n.receipts.all()]);for(let f of[this.heads,this.unasked,this.admitted,n])f.clear();let i=e.tenures.
filter(({copied:f,record:l})=>f!==null&&!t.has(l)).find(({loss:f})=>t.tenures.some(l=>l.loss===f)),{cursors:a,left:c}=this.cursors.saved();if(i)for(let[f]of[...a,...c])this.cursors.rewind(f,Ce(i,0n))}snapshot(e,t){
let n=e(),s=Ya(n)?.stream;return this.continuation(e,t).catch(o=>this.yieldToSeals(o,t.signal,s))}async continuation(e,t){let{ledger:n}=this.requester,{receipts:s}=n,o=({stream:b})=>!n.disputed.has(b),
i=()=>({operation:e(),held:new Map([...this.heads].filter(([,b])=>o(b))),promised:s.all().filter(o),breaks:this.requester.breaks}),{operation:a,held:c,promised:f,breaks:l}=i(),u=()=>(l!==this.requester.
breaks&&({operation:a,held:c,promised:f,breaks:l}=i()),a),h=new WeakMap,d=async(b,k,M)=>{try{let v=await Oo(b,k,c,M);return Gm(f,v.statement.value.heads),h.set(v,M),v}catch(v){throw su(v)&&n.keepProof(
b,c,M),v}},m=await this.requester.ask(u,d,t),{chain:g}=m.value,p=a.kind==="Open"?this.withoutDisputed(m.value.answer):m.value.answer,{statement:w}=p;try{let b=Ya(a);b&&this.checkUndisputed(b.stream);let k=p.
streams.flatMap(({page:M})=>M);n.record(g,w,k);for(let M of p.streams)n.hindsight.checkPage(g,M)}catch(b){throw m.hangUp(),b instanceof _e?new ie([new rt("the group's authority",b)]):(n.keepProof(g,c,
h.get(m.value.answer)),b)}let y=a.kind!=="Open"||this.hasRoomFor(w.value.heads);for(let{state:b,member:k,page:M,numbering:v}of p.streams){let{survivors:F,rewind:G}=this.requester.losses.follow(g,b.head.
stream,v);for(let W of F)s.add(W);if(G!==null&&this.cursors.rewind(b.head.stream,G),!y&&b.head.stream!==g.group&&!this.has(b.head.stream))continue;let z=c.get(b.head.stream);this.hide(b.head.stream,k.
floor),s.trees.set(b.head.stream,b.tip.tree),this.hold({...b.head,tenure:g.current.number,statement:w},z&&z.position>=k.floor?z:void 0,M)}if(a.kind==="Open"){let b=new Set(p.streams.map(({state:k})=>k.
head.stream));for(let{stream:k}of[...c.values(),...f])b.has(k)||this.hide(k,Rr)}return Wm(s,g.group),zm(s,g),{...m,value:{answer:p,chain:g,breaks:l}}}hasRoomFor(e){let t=[...this.heads.values(),...this.
requester.ledger.receipts.all(),...e];return new Set(t.map(({stream:n})=>n)).size<=mn}};function Ja(r){return r instanceof Z&&r.refusal==="NoAccess"}function Gm(r,e){let t=new Map(e.map(({stream:n,position:s})=>[
n,s]));for(let{stream:n,position:s}of r)x(s<=(t.get(n)??s),"Rollback")}async function Ym(r,e,t){await r.snapshot();let n=r.chain&&e.find(r.chain,t);if(!n)return null;let[s="Misplaced"]=await r.submit([n.addressed]);if(s==="NotMember"||s==="Unsettled")throw ur(n.addressed,
s);let o=typeof s=="string"?null:s;if(typeof s=="string"&&!(s==="DeadlinePassed"&&await Lx(r,e,n))){if(n.addressed.entry.content.kind==="Create")throw ur(n.addressed,s);o=await Bx(r,e,n)}return o||e.dismiss(
n),o}async function Lx(r,e,{position:t,addressed:n}){let s=ps(r.id,n);try{for await(let o of r.pages(n.stream,t)){let i=o.find(({header:f})=>f.entry===s||f.time>n.entry.deadline);if(!i)continue;let{header:a}=i,
c=r.chain?.tenures[a.tenure];return!c||a.entry!==s?!1:(e.noteOwn(c.record,Ce(c,a.position),a.time,n),!0)}}catch(o){if(!(o instanceof Z&&o.refusal==="NoAccess"))throw o}return!1}async function Bx(r,e,t){
let{stream:n,entry:s}=t.addressed,o=au(e,n,s.content);if(!o)return null;let i=await r.sign(n,o),{turn:a}=i.entry.annex;if(!t.isCertain&&a!==null&&a!==ua&&a>(s.annex.turn??-1))return null;e.replace(t,i);
let[c="Misplaced"]=await r.submit([i]);if(typeof c=="string")throw ur(i,c);return c}function au(r,e,t){let n=r.numbering(e);if(t.kind==="Retract")return n.has(t.position)?t:null;if(t.kind!=="Purge")return t;
let s=t.ranges.flatMap(o=>n.survivors(o));return s.length>0?{kind:"Purge",ranges:s}:null}var Cx=r=>["Lied","Declined"].includes(`${Yi(r)}`),ec=class{router;probeErrors=[];sourceErrors=[];checkErrors=[];homeHasSpoken=null;errand=new AbortController;challenge=null;constructor(e){this.router=
e}act(e){let{router:t}=this;e.type==="Probe"?this.probe(e.limit):e.type==="Search"?this.search(e.source,e.limit):e.type==="Check"&&t.user.home?this.check(t.user.home,e.limit):e.type==="Vouch"?this.vouch():
e.type==="Cancel"?this.errand.abort():e.type==="Close"&&t.authority?.disconnect()}heed(e,t){let{directory:n,user:s}=this.router;e.kind==="Chain"&&n.learn(e.value,s.home?.server);let o=e.kind==="Status"&&
e.value.kind==="Check"&&e.value.value;return o&&o.server===n.chain?.current.server&&(this.challenge={asked:o,address:t},this.router.tell({type:"Challenged"})),e.kind==="Chain"}async pingUntilSilent(e,t){
let{directory:n}=this.router,s=o=>e.call({kind:"Chain",group:n.group,...n.held},o);for(;;){await It(A.idleStatusRepeatMs+A.statusPeriodMs,t);let{outcome:o}=await jt(s,hr(0),t);if(o==="Silent"||o==="Fa\
iled")return}}async probe(e){let{signal:t}=this.renew(),n=i=>this.time(null,i,e),{outcome:s,errors:o}=await jt(n,e,t,this.router.authority??void 0);t.aborted||(this.probeErrors=o,this.router.tell({type:"\
Probed",outcome:s}))}async check(e,t){let n=new AbortController;this.homeHasSpoken=It(A.firstStatusMs+e.path.timeoutMs(),n.signal).catch(()=>{});let s=(a,c)=>{let f=this.heed(a,c);if(n.abort(),a.kind===
"Status"&&a.value.kind==="CutOff")throw new Error("it is cut off");return f},{outcome:o,errors:i}=await jt(a=>this.time(e,{...a,isInterim:s},t),t,ce());n.abort(),this.checkErrors=i,this.router.tell({type:"\
Checked",outcome:o})}async time(e,t,n){let s=e??this.router.authority;if(!s)throw new Error("no address to call");let{request:o,accept:i}=this.router.askTime(e?.server??null,n),{first:a}=await s.call(
o,t);if(await i(a)===null){if(e||s===this.router.authority)throw new Error("its tenure has ended");return this.time(null,t,n)}}async search(e,t){let{router:n}=this,{directory:s,user:o}=n,{signal:i}=this.
renew(),a=n.authority?.addresses.join(),c=[...s.searchLinks().filter(m=>m.addresses.join()!==a),...o.home?[o.home]:[]],[f,l]=[c[e],performance.now()],{outcome:u,errors:h}=f?await jt(m=>s.ask(f,m),t,i,
f):await Promise.resolve({outcome:"Failed",errors:[]});if(f&&u==="Answered"&&n.corroboration.heard(f,performance.now()-l),f!==o.home&&!(f?.server===n.authority?.server&&n.isDirect)&&f?.disconnect(),i.
aborted)return;this.sourceErrors=[...e>0?this.sourceErrors:[],...h];let d=e+1>=c.length;d&&!n.authority&&n.failHopeless(m=>s.usable?Cx(m):!!nl(this.sourceErrors)),n.tell({type:"Searched",outcome:u,is_last:d})}async vouch(){
let[{authority:e,user:t},n]=[this.router,this.challenge];if(!e||!t.home||!n)return;let s=t.home.at(n.address);await jt(async i=>{let{first:a}=await e.call({kind:"Attest",value:n.asked.nonce},i);a.kind===
"Attested"&&await s.call({kind:"Reached",value:a.value},i)},hr(0),ce()),this.router.isDirect||e.disconnect()}renew(){return this.errand=new AbortController,this.errand}};var tc=class{router;request;terms;caller;errors={Home:[],Direct:[]};way="Home";isAnswered=!1;calls={};abort=()=>this.reject(this.terms.signal.reason);constructor(e,t,n,s){this.router=e,this.request=t,
this.terms=n,this.caller=s,n.signal.addEventListener("abort",this.abort)}send(e,t){let n=e==="Home"&&this.calls.Home?.signal.aborted===!1;this.drop("Direct",e),n&&this.terms.lane==="live"&&t?.disconnect();
let s=new AbortController;[this.calls[e],this.way]=[s,e];let{signal:o}=s;t&&this.ask(e,t,o).catch(i=>o.aborted||this.reject(i))}reopen(){this.calls[this.way]?.abort(this.way==="Home"?new Error("the ho\
me has failed a request"):new us)}reject(e){this.isAnswered||(this.hangUp(),this.caller.reject(e))}hangUp(){this.terms.signal.removeEventListener("abort",this.abort),this.drop("Home","Direct"),this.router.
end(this.request)}drop(...e){for(let t of e)this.calls[t]?.abort()}async ask(e,t,n){let{router:s,request:o,terms:i}=this,a=i.attempt(e==="Home"?t.server:null,s.timeLeftMs(o));this.errors[e].length===0&&
(this.errors[e]=[new rt(t.addresses.join(),"no answer")]);let c=i.purpose??(i.lane==="history"||i.kind==="Reopen"?"Upkeep":"Live");s.corroboration.askAhead(e,c);let f;try{f=await t.call(a.request,{lane:i.
lane,wanted:s.corroboration.wanted(e,c),signal:n,isInterim:(h,d)=>{let m=this.heed(e,h,d);return m&&s.corroboration.askAhead(e,c),m},heard:h=>{i.heard?.(h),this.tell(e,{Heard:h})},silent:()=>{i.troubled?.(),
this.tell(e,"Silent")}})}catch(h){if(n.aborted||!(h instanceof ie))throw h;return this.fail(e,h.errors)}let{first:l,address:u}=f;l.staples&&await s.corroboration.takeStaples(t,e,c,l.staples),l.kind!==
"Problem"&&l.kind!=="Chain"&&await s.corroboration.wait(e,c,s.timeLeftMs(o),n),e==="Direct"&&await s.errands.homeHasSpoken,n.throwIfAborted(),l.kind==="Problem"&&l.value.kind==="UnknownGroup"&&t.avoid(
u);try{let h=await a.accept(l);if(n.aborted)return;h===null?this.discard(e,t,f):this.win(e,h,t,f)}catch(h){n.aborted||this.fail(e,[new rt(u,h)])}}discard(e,t,{address:n,first:s}){this.drop(e),this.terms.
lane==="live"&&s.kind==="Snapshot"&&t.disconnect([n]),this.fail(e,[new rt(n,new Error("its tenure has ended"))])}win(e,t,n,{address:s,next:o}){let{router:i}=this,a=e==="Direct"&&this.calls.Home?.signal.
aborted===!1;this.drop(e==="Home"?"Direct":"Home"),a&&i.user.home?.disconnect(),[this.isAnswered,this.way]=[!0,e],this.tell(e,"Answered"),this.caller.resolve({value:t,isViaHome:e==="Home",hangUp:()=>this.
hangUp(),next:async(c,f)=>{let h=await o(c,d=>i.errands.pingUntilSilent(n.at(s),d),d=>(f(),n.avoid(s),i.exchange("live",{signal:d,purpose:"Upkeep"},i.askTime).then(({hangUp:m})=>m(),()=>{}))).catch(d=>{
if(d instanceof us)return{kind:"Renew"};throw d});return h?.kind==="Status"&&this.heed(e,h,s),h},end:c=>{c&&!this.calls[e]?.signal.aborted&&n.avoid(s),this.fail(e,[new rt(s,c)]),this.hangUp()}})}heed(e,t,n){
let{router:s}=this;if(e==="Direct")return!1;if(t.kind==="Status"){let o=t.value.kind!=="Waiting"&&t.value.kind!=="Idle";o&&!this.isAnswered&&this.terms.troubled?.(),o&&(this.errors.Home=[new rt(n,"it \
cannot reach the group's authority")]);let i=s.directory.usable&&!s.authority;t.value.kind==="CutOff"&&!i&&this.fail(e,this.errors.Home,"CutOff")}return s.errands.heed(t,n)}fail(e,t,n=Yi(t)){this.calls[e]?.
abort(t[0]),this.errors[e]=t,this.tell(e,{Failed:n==="Unavailable"&&this.terms.isGap?{Busy:0}:n}),!this.isAnswered&&Object.values(this.calls).every(s=>s.signal.aborted)&&this.terms.troubled?.()}tell(e,t){
this.router.tell({type:"Call",request:this.request,way:e,news:t})}};var Nx=1.5,rc=class{user;directory;askTime;errands;corroboration;id;exchanges=new Map;place=null;constructor(e,t,n){this.user=e,this.directory=t,this.askTime=n,this.id=e.dispatcher.add(this),this.errands=
new ec(this),this.corroboration=new Ta(e,t),t.changed=()=>this.noteChange()}get authority(){let{authority:e}=this.directory;return e?.addresses.length?e:null}get isDirect(){return[...this.exchanges.values()].
some(({way:e})=>e==="Direct")}get isAtHome(){return this.user.dispatcher.isAtHome(this.id)}get isRelayed(){return this.isAtHome&&this.directory.isRelay(this.user.home?.server??null)}exchange(e,t,n){return new Promise(
(s,o)=>{let{signal:i,isGap:a,limitMs:c=this.user.timeLimitMs*(a?Nx:1)}=t,f=t.kind??(a?"Gap":"Plain");i.throwIfAborted(),this.noteChange();let l=this.user.dispatcher.hold(this);this.exchanges.set(l,new tc(
this,l,{...t,lane:e,attempt:n},{resolve:s,reject:o}));let u=Math.min(Math.max(Math.ceil(c),0),Number.MAX_SAFE_INTEGER);this.tell({type:"Begin",request:l,kind:f,limit:u})})}end(e){this.user.dispatcher.
release(e),this.exchanges.delete(e)&&this.tell({type:"End",request:e})}timeLeftMs(e){return this.user.dispatcher.timeLeftMs(this.id,e)}tell(e){this.user.dispatcher.tell(this.id,e)}act(e){let t="reques\
t"in e?this.exchanges.get(e.request):this.errands.act(e);t&&(e.type==="Send"?t.send(e.way,e.way==="Home"?this.user.home:this.authority):e.type==="Reopen"?t.reopen():t.reject(this.errorOf(t.errors)))}failHopeless(e){
for(let t of this.exchanges.values())e(t.errors.Home)&&t.reject(this.errorOf(t.errors))}noteChange(){let{authority:e,directory:t,place:n}=this,s=`${t.tenure} ${t.usable?.current.key} ${e?.addresses}`;
if(this.place={name:s,authority:e,hints:t.hints},n?.name!==s?this.tell({type:"Moved",is_located:e!==null}):n.hints!==t.hints&&this.tell({type:"Hinted"}),n?.authority?.server!==e?.server){for(let o of this.
exchanges.values())o.isAnswered&&o.way==="Direct"&&o.reopen();n?.authority?.disconnect()}}errorOf({Home:e,Direct:t}){let{checkErrors:n,probeErrors:s,sourceErrors:o}=this.errands,i=[...e,...this.directory.
usable?t.length>0?t:s:o];this.user.dispatcher.isAtHome(this.id)||i.push(...n.filter(({cause:c})=>nt(c,"NotRegistered")));let a=this.user.home?.server===this.directory.chain?.current.server;return En(i,
t.length>0?t:a?e:[])}};function Jm(r,e,t){let[{content:n,annex:s},o]=[e,Ca(r.rules,e)],[i,[a,c]]=[s.covers[0],r.namings],[f,l]=[i?{position:t,cover:i}:null,n.kind==="Set"?n.value.kind:null],u=o===r.rules?r:{...r,rules:o};switch((n.
kind==="Create"||l==="Name")&&(u={...u,namings:[f,c]}),l==="Topic"&&(u={...u,namings:[a,f]}),a&&ml(n,a.position)&&(u={...u,name:"",namings:[null,c]}),c&&ml(n,c.position)&&(u={...u,topic:"",namings:[u.
namings[0],null]}),n.kind){case"Create":return Zm({...u,name:n.name},{kind:"History",value:n.history},t);case"Set":return Zm(u,n.value,t);case"Seal":return{...u,seal:t};case"Upgrade":return{...u,format:u.
format+1};case"Loss":{let h=[...u.losses,n.first_lost];return x(h.length<=A.records,"Settings"),{...u,format:Math.max(u.format,at),seal:null,losses:h}}case"Close":return{...u,closed:n.value};default:return u}}
function Zm(r,e,t){switch(e.kind){case"Name":return{...r,name:e.value};case"Topic":return{...r,topic:e.value};case"History":return{...r,full_since:e.value==="Full"?r.full_since??t:null};case"Retention\
S":return{...r,retention_s:e.value};case"KeysOpen":return{...r,keys_open:e.value};case"Rule":return r;case"Key":{let n=new Map(r.keys);return e.value?n.set(e.name,e.value):n.delete(e.name),x(Ed(n),"Se\
ttings"),{...r,keys:n}}}}async function Qm(r,e,t,n){x(n.kind==="Tail","Shape");let{heads:s,request:o,tenure:i}=n.statement.value,a=s[0]&&t.get(s[0].stream);x(a,"Shape");let c=wa(r,n.statement);x(o===null,"OtherRequest");let f=new cn(
r),l=[],{tip:u,settings:h}=a,d=u.tenure;for(let p of n.steps){if(p.kind==="Slots"){let w=f.link(u,p.value,A.slots-l.length);for(let y of w.commits)Xl(y,h),y.entry&&(h=Jm(h,y.entry,y.index)),d=y.header.
tenure,l.push(y);u=w.tip}else u=f.skip(u,p.value,e);x(la(h)===u.roots.settings,"Settings")}x(!f.isOwedASlot,"Skipped"),x(s.length===1&&mr(po(u),s[0]),"Head"),x(i>=d,"Tenure"),Yl(l),x(en(...h.namings),
"Settings"),new yr().check(r,l),f.warrant(u.stream,null,l,n.warrants);let m=await f.finish(),g=bm(l).filter(({header:p})=>e!=="Heads"||p.class!=="Message");return{statement:c,commits:g.map(m),state:ru(
u,h)}}async function*e0(r,e,t,n){let s=r.flatMap(({view:{state:o,numbering:i,page:a},cursor:c})=>{let[f,l]=[c.messages,i.position(o.head.position+1n)];return f<l&&a.at(-1)?.index!==o.head.position?[()=>t.read(
o.head.stream,{kind:"MessagesBefore",start:f,end:l,count:e},n,!0)]:[]});for(;s.length>0;)for(let{state:o,page:i}of await Promise.all(s.splice(0,8).map(a=>a()))){let a=i.filter(({isSkippable:c})=>!c);a.
length>0&&(yield{kind:"Newest",stream:o.head.stream,commits:a})}}var cu=1e4,Hx=2e3,nc=class{parts;wake;isAnswered=!0;dueAt;underWay=[];outcomes=[];owed=null;receipt=null;newestReceipt=null;removals=new Map;lapse=null;constructor(e,t){this.parts=e,this.wake=t,this.dueAt=
this.nextDue()}hasten(){this.dueAt=Number.NEGATIVE_INFINITY,this.wake()}retry(){this.isAnswered||(this.dueAt=Math.min(this.dueAt,performance.now()+cu*Math.random()))}settle(){this.lapse||(this.lapse={
at:performance.now()+Oa.alone,isChecked:!1},this.parts.requester.restsOnVouches&&(this.dueAt=Math.min(this.dueAt,this.lapse.at))),this.removals.clear(),[this.owed,this.isAnswered]=[null,!0],this.outcomes=
this.outcomes.filter(e=>"error"in e&&e.error instanceof Be)}noteRemoval({stream:e,position:t}){this.removals.set(e,t)}noteReceipt(e){this.newestReceipt=e,this.wake()}waited(e){for(let t of[this.owed,this.
receipt])t&&(t.graceMs-=e)}poll(e,t){for(let s of this.outcomes.splice(0)){if("error"in s){if(s.error instanceof Be)throw s.error;if(!(s.error instanceof ie))return null;this.isAnswered=!1;continue}if(Px(
s.shown,s.before))return null;this.isAnswered=!0,this.owed??={shown:s.shown,graceMs:cu}}if(this.owed&&this.isMet(this.owed.shown,e)&&(this.owed=null),this.owed&&this.owed.graceMs<=0)throw new cs;let n=performance.
now();return this.isReceiptLate(e)&&!this.owed&&this.underWay.length===0&&(this.dueAt=n),n>=this.dueAt&&(n-(this.underWay[0]?.began??n)>cu&&(this.isAnswered=!1),this.check(t)),Math.min(this.dueAt-performance.
now(),this.owed?.graceMs??1/0,this.receipt?.graceMs??1/0)}isReceiptLate(e){let t=i=>(e.get(i.stream)?.head??i).position<i.position,{receipt:n,newestReceipt:s}=this,o=n!==null&&t(n.head);return o&&n.graceMs>
0?!1:([this.receipt,this.newestReceipt]=[s&&t(s)?{head:s,graceMs:Hx}:null,null],o)}isMet({heads:e,tenure:t},n){let s=({stream:o,position:i})=>{let a=n.get(o);return a?a.head.position>=i&&a.tip.tenure>=
t:i<(this.removals.get(o)??0n)};return e.every(s)&&e.filter(({stream:o})=>n.has(o)).length>=n.size}async check(e){let{reader:t,requester:n}=this.parts,s={began:performance.now(),own:new AbortController},
o=AbortSignal.any([e,s.own.signal]);this.underWay.splice(1,1,s)[0]?.own.abort();let i=this.nextDue();this.dueAt=Math.max(i,performance.now()+A.statusPeriodMs);let a=this.lapse?.isChecked?"Check":"Firs\
tCheck",c=[...t.heads.values(),...n.ledger.receipts.all()],f=await n.ask({kind:"Heads"},xs,{signal:o,purpose:a}).then(({value:l,hangUp:u})=>{u(),this.lapse&&(this.lapse.isChecked||=this.lapse.at<=s.began);
let h=l.answer.statement.value,d=h.heads.filter(({stream:m})=>!n.ledger.disputed.has(m));return{shown:{...h,heads:d},before:c}},l=>({error:l}));(!o.aborted||"error"in f&&f.error instanceof Be)&&this.outcomes.
push(f);for(let{own:l}of this.underWay.splice(0,this.underWay.indexOf(s)+1))l.abort();this.underWay.length===0&&(this.dueAt=Math.min(this.dueAt,i)),this.wake()}nextDue(){return performance.now()+this.
parts.user.spotCheckAfterMs*(1+Math.random())}};function Px({heads:r},e){let t=new Map(r.map(n=>[n.stream,n]));return e.some(n=>{let s=t.get(n.stream);return s!==void 0&&s.position<=n.position&&s.id!==
n.id})}function t0({floor:r,first:e,joined:t,end:n},s,o,i){return s&&!s.isLeft?{kind:be(s.commits)>0n&&s.commits<r?"Returned":"Continued",cursor:El(Sl(s,r),n)}:s?{kind:"Entered",cursor:s.messages>n?nn(t):Sl(
s,r)}:o?{kind:"Entered",cursor:nn(kt(i,e))}:{kind:"First",cursor:nn(i)}}var Ux=new TextDecoder("utf-8",{ignoreBOM:!0});function sc({id:r,stream:e,position:t,entry:n}){return n?.content.kind!=="Message"||n.content.content_type!=="text/plain"?null:{id:r,stream:e,position:t,
author:n.author,text:Ux.decode(n.content.body)}}async function*r0(r,e,t){for await(let n of r){for(let s of n.kind==="Commits"?n.commits.flatMap(o=>sc(o)??[]):[])e.handling=s,e.confirm(),yield s;e.handling=
null,e.confirm(),await t.persist()}}var fu={least:16,most:200,together:256},Dx=4096,oc=class{parts;closed=new AbortController;round=new AbortController;spotChecks;wake=()=>{};isUpstreamDown=!1;isSilent=!1;isReachable=!0;cursors;mode;screen;isNewestFirst;followed=new Map;opened=null;screens=new Map;breaks=null;delivered=new Map;announcedTenure=null;constructor(e,t){
this.parts=e;let{reader:n}=e;if(n.tailing)throw new Error("this group already has an open session");t.signal?.throwIfAborted(),this.cursors=e.cursors.openSession();for(let[o,{messages:i}]of this.cursors.
saved().cursors)this.delivered.set(o,i);this.mode=t.mode??"Full",this.screen=(this.mode==="Full"?Tr:ep)(t.screen??50),this.isNewestFirst=(t.newestFirst??!1)&&this.mode!=="Heads",this.spotChecks=new nc(
e,()=>this.wake()),e.spotChecks=this.spotChecks,n.tailing=!0;let s=()=>this.close();t.signal?.addEventListener("abort",s),this.closed.signal.addEventListener("abort",()=>{this.round.abort(),t.signal?.
removeEventListener("abort",s),n.tailing=!1,this.opened?.hangUp()})}close(){this.closed.abort()}async open(e,t={}){let{reader:n,directory:s}=this.parts;this.opened?.hangUp();let o=[s.group,...e.map(({
stream:u})=>u)],i=0,a=u=>{i+=u},c=u=>n.open({joins:e,tail:this.mode,expected:o,windowOf:u},{...t,signal:this.round.signal,heard:a}),f=u=>_n(u)&&i>Dx?{...u,count:0}:u,l=await c(u=>f(this.windowOf(u))).
catch(u=>{if(!(u instanceof ie)||i<A.bodyBytes)throw u;return c(h=>({...this.windowOf(h),count:0}))});this.opened=l,this.parts.reached(),this.announcedTenure??=l.value.chain.current.number,this.round.
signal.aborted&&l.hangUp(),this.screens.clear();for(let u of ho(this.screen)?l.value.answer.streams:[]){let{stream:h}=u.state.head;this.cursors.get(h)||this.screens.set(h,await this.wholeScreen(u))}return l}async wholeScreen(e){
let[{stream:t},n]=[e.state.head,e.numbering.position(e.member.floor)];for(let{page:s}=e;;){let o=l=>s.filter(({header:u})=>u.class===l).length,i=rp(this.screen,s.length-o("Purge"),o("Message")),a=s[0]?.
position??Ss(e);if(i===0||a<=n)return s;let c={kind:"MessagesBefore",start:n,end:a,count:i},f=await this.parts.reader.read(t,c,this.round.signal,!0).catch(l=>{if(!(l instanceof Z)||n0(l))throw l});if(f?.
page.at(-1)?.index!==be(a)-1n)return s;s=[...f.page,...s]}}session(e){let{streams:t}=e.value.answer,{isResumed:n}=this.cursors;if(!n){let o=t.map(i=>[i.state.head.stream,this.start(i).cursor]);for(let[
i,a]of o)this.cursors.move(i,a);this.cursors.confirm()}let s=this.handOver(this.events(e,n));return{snapshot:e.value.answer,texts:()=>r0(s,this.cursors,this.parts.keeper),spotCheck:()=>this.spotChecks.
hasten(),reconnect:()=>{this.parts.user.links.transport.forgetConnections?.(),this.round.abort()},close:()=>this.close(),[Symbol.asyncIterator]:()=>s}}windowOf(e){let t=this.cursors.get(e);if(!t)return this.
screen;let n=Math.floor(fu.together/this.cursors.count),s=Math.min(Math.max(n,fu.least),fu.most),o={start:be(this.nextOf(t)),count:this.mode==="Heads"?0:s};return this.mode==="Messages"?{kind:"Message\
sFrom",...o,end:pa}:{kind:"From",...o}}nextOf({commits:e,messages:t}){return this.mode==="Full"?e:t}wouldSkip(e,t){let n=this.cursors.get(e);return this.breaks!==this.parts.directory.breaks?!0:this.mode===
"Heads"||n===void 0?!1:this.parts.requester.losses.numbering(e).renumbered(this.nextOf(n))<t}*tellLost(e,t,n){let s=n===this.breaks?[]:this.parts.requester.losses.lost(t),o=new Map(s.map(({addressed:i})=>[
i.stream,{start:0n,end:0n}]));n!==this.breaks&&(this.announcedTenure=Math.min(this.announcedTenure??0,t.current.number));for(let{state:i,numbering:a}of n>0||t.current.loss>0?e.streams:[]){let[{stream:c},
f=0n]=[i.head,this.delivered.get(i.head.stream)],l=a.keptBefore(kt(f,this.cursors.get(c)?.messages??f));be(l)!==be(f)&&o.set(c,{start:l,end:f}),this.delivered.set(c,l)}this.breaks=n;for(let[i,a]of o)yield{
kind:"Lost",stream:i,...a}}async*handOver(e){for await(let t of e){if(this.closed.signal.aborted)return;yield typeof t=="function"?t():t,this.cursors.confirm()}}async*events(e,t){let n=e;try{for(let s=0,
o=!1;!this.closed.signal.aborted;){try{n??=yield*this.reopen(o?"Plain":"Reopen"),s=0;let i=yield*this.catchUp(n.value,pp(this.mode,t||n!==e));if(this.followed.size===0)return;i&&(yield*this.tail(n)),n.
end()}catch(i){if(!this.round.signal.aborted){if(n0(i))throw i;n?.end(i),yield{kind:"Reconnecting",cause:i},n||await It(On(++s),this.round.signal).catch(()=>{})}}n?.hangUp(),[n,o]=[null,this.round.signal.
aborted],this.round.abort(),this.round=new AbortController}}finally{this.close()}}async*reopen(e){let t=()=>{},n=new Promise(o=>{t=o}),s=this.open([],{kind:e,troubled:t});return await Promise.race([s,
n])||(yield*this.setUpstreamDown(!0)),s}*setUpstreamDown(e){this.isUpstreamDown&&!e&&this.spotChecks.retry(),this.isUpstreamDown=e,yield*this.tellReachable()}*tellReachable(){let e=!this.isUpstreamDown&&
!this.isSilent&&this.spotChecks.isAnswered;this.isReachable!==e&&(this.isReachable=e,yield{kind:"Reachable",isReachable:e})}*announce(e=this.parts.directory.chain){!e||e.current.number<=(this.announcedTenure??
-1)||(this.announcedTenure=e.current.number,yield{kind:"Handoff",chain:e})}async*catchUp({answer:e,chain:t,breaks:n},s){let{cursors:o}=this;this.spotChecks.settle(),this.isSilent=!1,yield*this.setUpstreamDown(
!1),yield*this.announce(t),yield*this.tellLost(e,t,n),this.followed.clear();for(let{state:l}of e.streams)this.followed.set(l.head.stream,l);for(let[l]of o.saved().cursors)this.followed.has(l)||(yield()=>this.
remove(l));let i=e.streams.map(l=>({view:l,...this.start(l)})),a=new Set([...this.followed.keys()].filter(l=>o.progress(l)?.isLeft)),c=({view:l,cursor:u})=>{let{stream:h}=l.state.head;o.progress(h)===
void 0?o.move(h,u):n===this.parts.directory.breaks&&o.move(h,this.start(l).cursor)};for(let l of i.filter(({kind:u})=>u==="Returned"))yield()=>(c(l),{kind:"StreamRemoved",stream:l.view.state.head.stream});
yield()=>(i.forEach(c),{kind:"Snapshot",snapshot:e}),yield*this.announce();let f=i.filter(({kind:l})=>this.isNewestFirst&&l!=="First");yield*e0(f,this.screen.count,this.parts.reader,this.round.signal);
for(let{view:l,cursor:u}of i){let[{state:h,numbering:d},m]=[l,this.screens.get(l.state.head.stream)],g=this.nextOf(u);if(this.mode==="Heads"&&!(m?.[0]&&m[0].position<=g))continue;let p=s==="Full"?void 0:
xm(m??[]),w=p&&(a.has(p.stream)||p.index>l.firstJoined);for await(let y of this.backlog(l,w?[]:m??l.page,g)){let[b,k]=[y.slice(0,p?y.indexOf(p)+1:0),g];if(p&&b.length>0&&(yield()=>this.deliver("Full",
b,h,k,p),[y,g]=[y.slice(b.length),d.renumbered(p.position+1n)],y.length===0))continue;let[M,v]=[g,y.at(-1)];if(!v||this.wouldSkip(v.stream,M))return!1;yield()=>this.deliver(s,y,h,M,v),g=d.renumbered(v.
position+1n)}if(g<Ss(l))return!1}return i.some(({view:l})=>this.wouldSkip(l.state.head.stream,Ss(l)))?!1:(yield{kind:"CaughtUp"},!0)}start(e){let[{cursors:t},{member:n,numbering:s},{stream:o,position:i}]=[
this,e,e.state.head],a=l=>s.position(l),c=ho(this.screen)?this.screens.get(o)?.[0]?.position??Ss(e):a(ws(this.screen,n.floor,i+1n).start),f={floor:a(n.floor),first:a(e.firstJoined),joined:a(n.joined),
end:Ss(e)};return t0(f,gp(t.progress(o),s),t.isResumed,c)}async*backlog(e,t,n){let[{head:s},{numbering:o}]=[e.state,e],i=(h,d)=>this.parts.reader.pages(s.stream,h,d,this.round.signal,{isGap:!0,ofMessages:this.
mode!=="Full"}),[a,c]=[t.filter(({position:h})=>h>=n),Ss(e)],f=o.position((a.at(-1)?.index??s.position)+1n),l=[i(n,a[0]?.position??c),[a],i(f,c)],u=n;for(let h of l)for await(let d of h){if(d[0]?.position!==
u)return;u=o.position((d.at(-1)??d[0]).index+1n),yield d}}deliver(e,t,n,s,o){let[{stream:i,position:a},c]=[o,this.parts.user.key.public],f=w=>Nn(w,c)||w.entry&&da(w.entry)===c,l=t.filter(w=>this.mode===
"Full"||!w.isSkippable||f(w)),u=this.cursors.get(i)??nn(s),h=dp(u,e,s,a+1n,l);this.cursors.move(i,h),this.delivered.set(i,h.messages),this.parts.requester.losses.notePurges(l);let d=({header:w})=>w.class===
"Message"||w.class==="Purge",m=new Set(l.filter(w=>mp(u,h,w.position,d(w)))),g=({isSkippable:w,entry:y})=>!w||y&&da(y),p=l.filter(w=>!m.has(w)&&!d(w)&&g(w));return{kind:"Commits",stream:i,commits:[...m],
notices:p,end:a+1n,state:n}}remove(e){this.followed.delete(e);let t=this.cursors.progress(e);return this.cursors.move(e,t&&mo(t)),{kind:"StreamRemoved",stream:e}}async*nextFrame(e,t){let{signal:n}=this.
round,s;for(;;){let o=this.spotChecks.poll(this.followed,n);if(yield*this.tellReachable(),o===null)return{kind:"Renew"};let i=performance.now();s??=e.next(t,()=>{this.isSilent=!0,this.wake()});let a=new Promise(
(f,l)=>{this.wake=()=>f(null),s?.then(u=>f({frame:u}),l)}),c=await ls(a,o,n);if(this.spotChecks.waited(performance.now()-i),!!c)return this.isSilent=!1,c.frame}}async*tail(e){let{directory:t,requester:n,
reader:s,user:o}=this.parts,i=e.value.chain,a=c=>c&&e.value.answer.disputed.includes(c.stream);for(let c=!1;this.followed.size>0;){let f=yield*this.nextFrame(e,c?A.idleStatusPeriodMs:A.statusPeriodMs),
l=t.chain??i;if(!f&&l.current.number>i.current.number)return;if(!f)throw new Error("the server ended the tail");if(c=f.kind==="Status",f.kind==="Renew")return;if(f.kind==="Problem")throw new Ue(f.value);
if(f.kind==="Chain"&&t.learn(f.value),this.breaks!==t.breaks)return;if(f.kind==="Status"&&(yield*this.setUpstreamDown(!["Waiting","Idle"].includes(f.value.kind))),f.kind==="Offers"&&(yield{kind:"Offer\
s"}),yield*this.announce(),f.kind==="Chain"||f.kind==="Status"||f.kind==="Offers")continue;if(!e.isViaHome&&f.kind==="Tail"&&f.statement.value.tenure<l.current.number)return;if(f.kind==="Tail"&&a(f.statement.
value.heads[0]))continue;let{statement:u,commits:h,state:d}=await Qm(l,this.mode,this.followed,f);if(this.breaks!==t.breaks)return;let{stream:m}=d.head;n.ledger.record(l,u,h),n.ledger.hindsight.check(
l,h);let g=(this.followed.get(m)??d).head,[p,w]=[Ce(l.current,g.position+1n),Ce(l.current,d.head.position)];this.followed.set(m,d),s.hold({...d.head,tenure:u.value.tenure,statement:u},g,h);let y=h.find(
({entry:b})=>b&&da(b)===o.key.public);if(this.wouldSkip(m,p))return;if(y){let b=h.slice(0,h.indexOf(y)+1);yield()=>this.deliver(this.mode,b,d,p,y),this.spotChecks.noteRemoval(Ua(y)),yield()=>this.remove(
m)}else p<=w&&(yield()=>this.deliver(this.mode,h,d,p,{stream:m,position:w}))}}};function Ss({state:r,numbering:e}){return e.position(r.head.position+1n)}function n0(r){return r instanceof Z?r.refusal!==
"NoAccess":[Dt,Ft,Yt,Be].some(e=>r instanceof e)}var ic=class{state;store=null;written=null;last=Promise.resolve();next=null;constructor(e){this.state=e}persist(){return this.next??=this.last.then(()=>(this.next=null,this.store?.update(e=>(e!==null&&
e!==this.written&&this.state.merge(e),this.written=this.state.write(),this.written)))),this.last=this.next.catch(()=>{}),this.next}};var Fx=16,Ro={ms:1e3,leastBytes:65536,mostBytes:983040},ac=class{carrier;timeLimitMs;calls=[];unanswered=new Map;requests=new Set;windowBytes=Ro.leastBytes;constructor(e,t){this.carrier=e,this.timeLimitMs=
t}submit(e,t){let n={enter:null};return this.calls.push(n),new Promise((s,o)=>{let i=a=>{n.enter=a,queueMicrotask(()=>this.calls[0]?.enter&&this.flush())};e.then(a=>i(c=>s(Promise.all(a.map(f=>this.add(
f,n,t,c))))),a=>i(()=>o(a)))})}add(e,t,n,s){return new Promise((o,i)=>{let a=ne(dt,e),c=ze(Ko(a)),f=this.unanswered.get(c)??{name:c,entry:e,leaving:n,bytes:a.length,callers:[],since:s,metFull:!1};this.
unanswered.set(c,f),f.callers.push({call:t,resolve:o,reject:i}),f.since=s})}flush(){let e=performance.now(),t=this.calls.findIndex(({enter:c})=>!c);for(let{enter:c}of this.calls.splice(0,t<0?1/0:t))c?.(
e);if(this.requests.size>=Fx)return;let n=[...this.requests].reduce((c,{bytes:f})=>c-f,this.windowBytes),s=[],o=0;for(let c of this.unanswered.values()){let f=s.length===0&&this.requests.size===0;if(s[0]?.
metFull||s.length===A.entries||o+c.bytes>n&&!f)break;s.push(c),o+=c.bytes}let i=new Set([...this.requests].flatMap(c=>c.writes)),a=Math.min(...s.filter(c=>!i.has(c)).map(c=>c.since));a<1/0&&this.run({
writes:s,bytes:o,cancel:new AbortController},a)}async run(e,t){let{signal:n}=e.cancel;this.requests.add(e);let s=t;for(let o of new Set(e.writes.flatMap(({entry:i,leaving:a})=>a?[i.stream]:[])))try{await this.
carrier.makeRoom(o,n,s)&&(s=this.restartLimits())}catch(i){if(n.aborted)return;let a=e.writes.filter(({entry:c,leaving:f})=>f&&c.stream===o);return this.fail(i instanceof ie&&this.overdue(s)||a,i),this.
end(e)}await this.send(e,s),n.aborted||this.end(e)}async send({writes:e,bytes:t,cancel:n},s){let[o,i]=[e.filter(({callers:a})=>a.length>0),performance.now()];if(o.length!==0){for(let a of o)[a.entry,a.
leaving]=[a.leaving?.(a.entry)??a.entry,null];try{let a=await this.carrier.send(o.map(({entry:f})=>f),n.signal,s+this.timeLimitMs-i+1);for(let[f,l]of o.slice(0,a.length).entries())for(let{resolve:u}of this.
take(l))u(a[f]);let c=t*Ro.ms/Math.max(this.restartLimits()-i,1);this.windowBytes=Math.min(Math.max(c,Ro.leastBytes),Ro.mostBytes)}catch(a){if(n.signal.aborted)return;if(!(a instanceof Ft||a instanceof
Mr))this.fail(this.overdue(s)??o,a);else if(o.length===1)this.fail(o,a);else for(let c of o)c.metFull=!0}}}restartLimits(){let e=performance.now();for(let t of this.unanswered.values())t.since=e;return e}end(e){
this.requests.delete(e);for(let t of this.requests)t.writes.some(({callers:n})=>n.length>0)||(t.cancel.abort(),this.requests.delete(t));this.flush()}overdue(e){let t=performance.now()-this.timeLimitMs;
return e>t?null:[...this.unanswered.values()].filter(n=>n.since<=t)}fail(e,t){let n=new Set(e.flatMap(({callers:o})=>o.map(({call:i})=>i))),s=[...this.unanswered.values()].filter(({callers:o})=>o.every(
({call:i})=>n.has(i)));for(let o of[...e,...s])for(let{reject:i}of this.take(o))i(t);this.windowBytes=Ro.leastBytes}take(e){return e.callers.length>0&&this.unanswered.delete(e.name),e.callers.splice(0)}};var s0=5,nr=class r extends Ga{id;parts;outbox;writes;markers=[];timing;lastTurn=Promise.resolve();constructor(e,t,n,s={tenure:0}){super(),this.id=t,ne(S,t);for(let u of n)ne(Ve,u);let o=new ds(e,t,u=>vl(
this.parts,u).length>0);o.expect(0,n),o.want(s);let i=new rc(e,o,(u,h)=>a.askTime(u,h)),a=new Ka(e,o,i);this.timing=new Es(e.timeLimitMs),this.writes=new ac({makeRoom:(u,h,d)=>this.parts.reader.makeRoomForReceipt(
u,h,d),send:(u,h,d)=>a.submit(u,{signal:h,limitMs:d},!0)},e.timeLimitMs);let c=new bs,f=new ic({merge:u=>this.merge(u),write:()=>this.saveHandled()}),l=()=>this.outbox.hasten();this.parts={user:e,directory:o,
requester:a,reader:new Qa(a,c),cursors:c,keeper:f,reached:l},this.outbox=new Sa(this,this.parts),o.crossed=(u,h)=>{this.parts.reader.crossLoss(u,h),this.outbox.hasten()}}static restore(e,t){let n=Fl(t),
s=new r(e,n.group,n.hints),{directory:o,reader:i,cursors:a}=s.parts;n.chain.records.length>0&&o.learn(n.chain);for(let[c,f]of n.silences)o.silences.set(c,f);return i.restore(n),s.parts.requester.losses.
merge(n.losses),a.merge(n),s.outbox.saved.merge(n.outbox),s.markers=n.markers,s}save(){return this.parts.cursors.confirm(),this.saveHandled()}keepIn(e){this.parts.keeper.store=e,this.outbox.wake()}persist(){
return this.parts.cursors.confirm(),this.parts.keeper.persist()}aside(){let{user:e,keeper:t}=this.parts;return{copy:()=>r.restore(e,this.saveHandled()),persist:()=>t.persist()}}saveHandled(){let{directory:e,
reader:t,cursors:n}=this.parts;return Kp({group:this.id,chain:e.known,hints:e.savedHints,silences:[...e.silences],...t.saved(),...n.saved(),losses:this.parts.requester.losses.saved(),outbox:this.outbox.
saved.all(),markers:this.markers})}merge(e){let t=Fl(e);if(t.group!==this.id)throw new RangeError("that is another group's saved state");this.outbox.saved.merge(t.outbox),this.outbox.start(),this.markers=
vn(this.markers,t.markers);try{t.chain.records.length>0&&this.parts.directory.learn(t.chain)}catch(i){if(i instanceof Qr||i instanceof lr)return;throw i}let[{chain:n},{losses:s}]=[this,this.parts.requester],
o=n?.tenures.findLast(({record:i})=>n.hashes.indexOf(i)<t.chain.records.length);s.merge(t.losses),n&&o&&!n.continues(o.record)?s.setAside(n,[...t.heads,...t.receipts]):this.parts.reader.merge(t),this.
parts.cursors.merge(t)}get chain(){return this.parts.directory.chain}get card(){return this.parts.directory.card}get evidence(){return this.parts.directory.evidence??this.parts.requester.ledger.proof?.
evidence??null}async locate(e){return(e&&await this.reachTenureOf(e,n=>n.locate()))??this.parts.directory.locate()}async join(e,t={}){await this.reachTenureOf(e,o=>o.parts.reader.probe(t.signal??ce()),
!0);let{user:n}=this.parts,s=e.invites.map(([o,i])=>{let a=new xt(i),c=a.sign(E.admission({group:this.id,stream:o,user:n.key.public})),f=o===this.id?{name:n.name,home:n.home?.server??null}:{name:"",home:null};
return this.signNow(o,{kind:"Join",invite:a.public,proof:c,profile:f},0)});return this.follow(t,s)}resume(e={}){return this.follow(e,[])}clearCursors(){this.parts.cursors.clear()}snapshot(){return this.
parts.reader.probe(ce())}read(e,t){return this.parts.reader.read(e,t,ce())}pages(e,t=0n,n=2n**53n){return this.parts.reader.pages(e,t,n,ce())}async*messages(e,t=0n,n=2n**53n){for await(let s of this.parts.
reader.pages(e,t,n,ce(),{ofMessages:!0})){let o=s.filter(({isSkippable:i})=>!i);o.length>0&&(yield o)}}async members(e,t){for(let n of t)ne(_,n);return this.parts.reader.members(e,t,ce())}list(e,t){return this.
parts.reader.list(e,t,ce())}async own(e,t){let{value:n,hangUp:s}=await this.parts.requester.ask({kind:"Own",stream:e,from:t},lp,{signal:ce()});return s(),n.answer.own}offers(){return this.parts.reader.
offers(ce())}lost(){let e=new Set(this.outbox.saved.all().map(n=>n.authorHash));return(this.chain?this.parts.requester.losses.lost(this.chain):[]).filter(({addressed:n})=>!e.has(dr(n.entry)))}repeat(e){
return Ym(this,this.parts.requester.losses,e)}dismiss(e){this.parts.requester.losses.dismiss(e)}async announceKeys(){let{key:e,home:t,timeLimitMs:n}=this.parts.user,{later:s,mayRead:o}=await this.parts.
requester.presentKey({signal:ce(),limitMs:n});if(s!==null)throw new Z("WrongKey");let i=()=>e.credential&&t&&this.write(this.id,{kind:"SetHome",value:t.server});o||await i();let a=await this.snapshot(),
[c]=a.streams;c&&c.member.profile.home!==t?.server&&await i(),await Tl(this.parts,a)}async laterKey(e){return(await this.parts.requester.presentKey({signal:ce(),limitMs:e})).later}sendText(e,t){return this.
write(e,{kind:"Message",content_type:"text/plain",body:or(t)})}async write(e,t){if(t.kind==="Purge")return this.writePurge(e,t);if(!tn(t))return this.writeSigned(this.sign(e,t));for(let n=0;;n++){let s=this.
writeSigned(this.lastTurn.then(()=>this.sign(e,t)));this.lastTurn=s.catch(()=>{});try{return await s}catch(o){if(!(o instanceof Z&&o.refusal==="WrongTurn"&&n<s0))throw o}}}async writePurge(e,t){try{return await this.
writeSigned(this.sign(e,t))}catch(n){if(!(n instanceof Z&&n.refusal==="NoSuchTarget"&&this.chain?.current.loss))throw n;await this.read(e,Tr(0));let s=au(this.parts.requester.losses,e,t);if(!s||String(
ne(si,s))===String(ne(si,t)))throw n;return this.writePurge(e,s)}}async writeSigned(e){let{requester:t}=this.parts,n=[],s=a=>{let{content:c,annex:f,salt:l}=a.entry;return n[0]=t.isStale(a)?this.signNow(
a.stream,c,f.turn,l):a,n[0]},o=e.then(a=>[a]),[i="Misplaced"]=await this.commit(o,s,n);if(typeof i=="string")throw ur(n[0],i);return i}async sign(e,t){o0(t),ne(S,e);let{requester:n,reader:s}=this.parts;
if(In(t)){let{state:c}=await this.read(e,Tr(0));return this.signNow(e,t,null,Xd(c.tip.tree.size))}let o=c=>tn(t)?n.learnTime(c):s.probe(c);if(n.time.isKnown||await this.timing.untilDone(()=>n.time.isKnown?
null:o,ce()),!tn(t))return this.signNow(e,t,null);let i=this.signNow(e,t,ua),a=await n.turnFor(i,{signal:ce()});return a===null?i:this.signNow(e,t,a)}signNow(e,t,n,s){let{user:o,requester:i}=this.parts,
a=o.key.signerOf(t,e===this.id);return ha(o.key,this.id,e,t,i.deadline(),{...Us,turn:n,signer:a},s)}async submit(e){if(e.length<1||e.length>A.entries)throw new RangeError(`submit 1 to ${A.entries} ent\
ries`);for(let t of e)o0(t.entry.content),ne(dt,t);return this.commit(Promise.resolve(e),t=>t,e)}async commit(e,t,n){let s=await this.writes.submit(e,t).catch(o=>{let i=[ie,At,Dt,Ft,Yt,Mr].some(a=>o instanceof
a);throw n.length>0&&i&&o instanceof Error?new Zt(n,o):o});for(let o of s)typeof o!="string"&&this.parts.spotChecks?.noteReceipt({...o,position:be(o.position)});return s}async reachTenureOf(e,t,n=!1){
if(e.group!==this.id)throw new RangeError("the invite is for another group");let{user:s,directory:o}=this.parts,i;if(!o.follows(e)){let a=new r(s,this.id,[...e.hints,...o.hints]);o.chain&&a.parts.directory.
take(o.chain,o.card),a.parts.directory.want(e),i=await t(a),up(this.parts,a.parts.directory.known,n)}return o.expect(0,e.hints),i}async follow(e,t){let n=new oc(this.parts,e),s=async o=>{let i=await n.
open(o);return this.parts.requester.losses.noteJoins(i.value.chain,o,i.value.answer),i};try{let o=t,i=await s(o);for(let f=0;f<s0;f++){let{refusals:l,statement:u}=i.value.answer,h=o.map((d,m)=>{let g=ks(
l[m]??null)?d.entry.annex.turn:ai(u.value.verdicts[m]);return g===null?d:this.signNow(d.stream,d.entry.content,g)});if(h.every((d,m)=>d===o[m]))break;o=h,i=await s(o)}let{streams:a,refusals:c}=i.value.
answer;if(a.length===0)throw o[0]&&c[0]?ur(o[0],c[0]):new Z("NoAccess");return await xp(this.parts,i.value.answer),n.session(i)}catch(o){throw n.close(),o}}};function o0(r){if(!ss(r))throw new RangeError(
"the content is beyond the protocol's limits")}async function i0(r,e){let t=new nr(r,e.group,e.hints,e),n=()=>{let f=new ds(r,e.group);return f.expect(0,e.hints),f.want(e),f},s=async f=>{let[l,u,{server:h,addresses:d}]=[n(),performance.now(),f],m=await l.
askOnce(f);l.chain&&!t.chain?.rival(l.known)&&t.learn(l.known);let g=l.usable?.current??En(m);return{server:h,addresses:d,isHome:f===r.home,elapsedMs:performance.now()-u,tenure:g}},o=n().searchLinks().
filter(({addresses:f})=>`${f}`!=`${r.home?.addresses}`),i=await Promise.all([...r.home?[r.home]:[],...o].map(s)),a=i.map(({tenure:f})=>f).filter(f=>f instanceof Error),c=a.length<i.length?await t.time().
catch(f=>f):En(a);return{sources:i,chain:t.chain,authority:c}}var jx=6e4,qx=4,$x=500,cc=class{kind;limit;way;state="Due";at=0;heldAt=1/0;leaveAt=1/0;isHomeUnwell=!1;silentAt=1/0;isLost=!1;barred=new Set;hope=0;refusals=0;began;earned=0;grace=0;constructor(e,t,n,s,o){
this.kind=t,this.limit=n,this.way=s,this.began=e.now,this.turn(e,s,o)}get deadline(){return this.state==="Open"?1/0:this.began+this.limit+this.earned}get pauseMax(){return Math.min(An,Math.floor(this.
limit/2))}turn(e,t,n=e.now){[this.way,this.state,this.at,this.hope,this.silentAt,this.isLost]=[t,"Due",n,n,1/0,!1];let s=i=>Math.floor(Math.min(Math.max(this.deadline-e.now,0),jx)*i/100);this.grace=t===
"Home"?Math.min(s(20),ea):0;let o=this.kind==="Gap"?0:this.grace;this.limit<1/0?this.heldAt=e.after([s(60),s(70)])-o:this.heldAt=t==="Home"?e.after(Qi):1/0,[this.leaveAt,this.isHomeUnwell]=[1/0,!1]}giveGrace(e){
let t=Math.max(this.deadline-e.now-hr(0),0);this.heldAt=1/0,this.leaveAt===1/0&&(this.leaveAt=e.now+(this.isHomeUnwell?0:Math.min(t,this.grace)))}hear(e,t){let n=this.limit<1/0?Math.min(Math.floor(t/qx),
this.limit-this.earned):0;this.leaveAt+=n,this.earned+n>=$x&&this.kind!=="Gap"&&this.heldAt>e&&this.heldAt<1/0&&([this.heldAt,this.grace]=[this.heldAt+this.grace,0]),(this.way==="Direct"||this.heldAt>
e)&&(this.heldAt+=n),[this.earned,this.silentAt]=[this.earned+n,1/0],this.isLost&&=this.way==="Home"}fallSilent(e){this.silentAt===1/0&&(this.silentAt=e.after([0,this.way==="Home"?oo.request:0]))}isDoubted(e){
return e.hasCome(this.silentAt)||e.hasCome(this.heldAt)}isStuck(e){return this.way==="Direct"&&(this.isLost||this.isDoubted(e))}};var Kx=[6e5,66e4],To={brief:1e3,free:3,most:1e4};function fc(r,e,t){return{until:r.after(e),cause:t}}function lu(r,e){return e==="Home"?r?.cause==="Delay"?null:r:typeof r?.cause=="object"?{...r,cause:"\
Fault"}:r}var lc=class{requests=new Map;isLocated=!1;detour=null;failures=0;streak={count:0,began:0};errand=null;search={source:0,rounds:0,due:0,hasHope:!1};probes={failed:0,silentDue:0,heldDue:0};vouched={
count:0,due:0};wantsCheck=!1;checkedAt=0;homeMayHelp=!1;isStuck=!1;isConnected=!1;get all(){return[...this.requests.values()]}answered(e,t,n){[t.way,t.state,t.at,t.isLost]=[n,"Open",e.now,!1],[t.heldAt,
t.silentAt,t.leaveAt,this.failures]=[1/0,1/0,1/0,0],n==="Home"&&([this.probes,this.vouched.count]=[{failed:0,silentDue:0,heldDue:0},0]),this.all.some(({isLost:s})=>s)||this.restartSearch(e)}fail(e,t,n,s){
let{way:o,state:i,at:a,pauseMax:c}=n,f=e.now;typeof s=="object"?f=e.afterBackoff(++n.refusals,c)+Math.min(s.Busy,An):s==="Declined"||s==="Lied"?n.barred.add(o):s==="Disowned"?n.barred.add("Home").add(
"Direct"):f=e.afterBackoff(++this.failures,c),[n.state,n.at,n.silentAt]=["Due",f,1/0],typeof s=="object"||s==="Unavailable"?n.hope=f:o==="Direct"&&(n.isLost=!0),o==="Home"&&s==="Unavailable"&&(n.heldAt<
1/0&&(n.heldAt=Math.min(n.heldAt,e.after(Qi))),n.isHomeUnwell=!0);let l=s==="Behind"||s==="CutOff"||s==="Declined"?Sn:null;if(s==="Lied"&&(l=Kx),i==="Open"){this.requests.delete(t);let{count:u,began:h}=this.
streak,d=u>0&&e.now<a+To.brief;this.streak=d?{count:u+1,began:h}:{count:1,began:e.now},d&&u>=To.free&&e.now>h+To.most&&(l??=Sn)}o==="Home"&&l&&(this.detour=fc(e,l,s==="CutOff"?e:"Fault"))}relocate(e,t){
for(let n of this.all)n.state!=="Open"&&(n.barred.delete("Direct"),n.way==="Direct"?n.turn(e,"Direct"):n.isLost&&n.silentAt===1/0&&([n.state,n.at]=["Due",e.now]),n.isLost=!1);this.errand==="Search"&&(this.
probes={failed:0,silentDue:0,heldDue:0}),[this.isLocated,this.failures]=[t,0],this.restartSearch(e)}restartSearch(e){this.errand==="Search"&&this.cancel(e),this.search={source:0,rounds:0,due:0,hasHope:!1}}probeAnswered(e){
[this.probes.failed,this.probes.heldDue]=[0,e.now+ea];for(let t of this.all)t.way==="Home"&&e.hasCome(t.heldAt)&&t.giveGrace(e)}probeFailed(e){let t=this.probes.failed+1;this.probes={failed:t,silentDue:e.
afterBackoff(t),heldDue:e.after(sl)};for(let n of this.all)n.isDoubted(e)&&(n.isLost=!0)}searched(e,t,n){let{search:s}=this;if(s.hasHope||=t==="Waiting"||t==="Silent",s.source=n?0:s.source+1,!n)return;
let o=500<<Math.min(s.rounds++,5);s.due=this.isLocated?e.after([o,2*o]):e.afterBackoff(s.rounds);for(let i of this.all)i.isLost&&=i.way==="Direct",i.kind==="Direct"&&!this.isLocated&&(i.kind="Plain")}doubts(e){
let t=this.all.filter(({way:s})=>s==="Home"),n=s=>t.filter(o=>e.hasCome(o[s])).length>0;return{isSilent:n("silentAt"),isHeld:n("heldAt")}}send(e,t,n){let s=this.all.reduce((a,{leaveAt:c})=>Math.min(a,
c),1/0);e.hasCome(s)&&(this.detour??=fc(e,Sn,"Delay"));let o=this.detour??n,i=t&&!o?"Home":"Direct";this.isStuck=!1;for(let[a,c]of this.requests){if(e.hasCome(c.deadline)?this.end(e,a,"Fail"):c.state===
"Open"&&c.way!==i&&this.end(e,a,"Reopen"),c.state==="Open"||!this.requests.has(a))continue;c.kind==="Direct"&&this.isLocated&&c.isStuck(e)&&(c.kind="Plain");let f=c.kind==="Direct"||c.barred.has("Home")?
"Direct":i;if(f!==c.way&&c.turn(e,f),c.state==="Due"){let l=c.kind==="Reopen"?oo.tail:oo.request,u=typeof o?.cause=="object"?o.cause.now+il(l,o.cause.random):0,h=f==="Direct"&&(!this.isLocated||c.barred.
has(f)),d=e.hasCome(u);c.hope=Math.max(c.hope,u),c.isLost||=h&&d,!h&&d&&e.hasCome(c.at)&&(c.state="Sent",this.isConnected||=f==="Direct",e.decide({type:"Send",request:a,way:f}))}c.isStuck(e)&&(this.isStuck=
!0)}}runErrands(e){let{isSilent:t,isHeld:n}=this.doubts(e),{probes:s,search:o}=this,i=!this.errand&&(t&&e.hasCome(s.silentDue)||n&&e.hasCome(s.heldDue));i&&!this.isLocated&&this.probeFailed(e);let a=this.
isStuck||this.all.some(({isLost:c})=>c);this.errand&&!(this.errand==="Search"?a:t||n)&&this.cancel(e),a||(o.source=0),!this.errand&&a&&e.hasCome(o.due)?(o.source===0&&([o.hasHope,this.wantsCheck]=[!1,
!0]),this.errand="Search",e.decide({type:"Search",source:o.source,limit:hr(o.rounds)})):i&&this.isLocated&&(n&&(s.heldDue=e.after(sl)),[this.errand,this.isConnected]=["Probe",!0],e.decide({type:"Probe",
limit:hr(s.failed)}))}giveUp(e,t,n){if(!(this.errand||this.search.hasHope))for(let[s,{way:o,isLost:i,state:a,barred:c,hope:f}]of this.requests)o!=="Direct"||!i||a==="Sent"||n&&!c.has("Home")||(c.has("\
Direct")||e.hasCome(f+t))&&this.end(e,s,"Fail")}hangUp(e){!this.isConnected||this.errand==="Probe"||this.all.some(({way:t})=>t==="Direct")||(this.isConnected=!1,e.decide({type:"Close",way:"Direct"}))}end(e,t,n){
this.requests.delete(t),e.decide({type:n,request:t})}cancel(e){this.errand=null,e.decide({type:"Cancel"})}};var Wx=1e3,uc=class{hasHome;outageLimit;routes=new Map;away=null;checking=null;checkDue={wanted:0,regular:0};constructor(e,t){this.hasHome=e,this.outageLimit=t}handle(e,t,n,s){let o=new Ji(e,t,n),i=![
...this.routes.values()].some(c=>this.isAway(c));(s.type==="Begin"||s.type==="Moved")&&!this.routes.has(n)&&(this.routes=new Map([...this.routes.set(n,new lc)].sort(([c],[f])=>c-f)));let a=this.routes.
get(n);return a&&this.take(o,a,s),i&&this.putOffCheck(o),o.wake=1/0,this.settle(o),o}deadlineOf(e,t){return this.routes.get(e)?.requests.get(t)?.deadline??0}isAtHome(e){return this.hasHome&&!this.away&&
!this.routes.get(e)?.detour}isAway(e){return(this.away??e.detour)!==null}begin(e,t,{request:n,kind:s,limit:o}){let i=l=>l&&s!=="Reopen"&&e.now>=l.until;i(this.away)&&[...this.routes.values()].every(l=>l.
requests.size===0)&&(this.away=null),i(t.detour)&&t.requests.size===0&&(t.detour=null);let a=t.streak.count-To.free,c=s==="Reopen"&&a>0?e.afterBackoff(a):e.now,f=this.hasHome&&!this.isAway(t)&&s!=="Di\
rect"?"Home":"Direct";t.requests.set(n,new cc(e,s,o??1/0,f,c)),t.wantsCheck||=s!=="Reopen"}called(e,t,{request:n,way:s,news:o}){let i=t.requests.get(n);if(o==="Answered")i&&t.answered(e,i,s),[t.detour,
this.away]=[lu(t.detour,s),lu(this.away,s)];else{if(i?.way!==s||i.state==="Due")return;o==="Silent"?i.fallSilent(e):"Heard"in o?i.hear(e.now,o.Heard):(t.fail(e,n,i,o.Failed),s==="Home"&&o.Failed==="Un\
reachable"&&this.leave(e,e))}}take(e,t,n){n.type==="Begin"?this.begin(e,t,n):n.type==="Call"?this.called(e,t,n):n.type==="End"?t.requests.delete(n.request):n.type==="Moved"?t.relocate(e,n.is_located):
n.type==="Hinted"?t.restartSearch(e):n.type==="Mended"?t.detour=null:n.type==="Checked"&&this.checking===e.group?this.checked(e,t,n.outcome):n.type==="Challenged"&&t.isLocated&&e.now>=t.vouched.due?(t.
vouched.due=e.now+(1e3<<Math.min(t.vouched.count++,6)),e.decide({type:"Vouch"})):n.type==="Probed"&&t.errand==="Probe"?(t.errand=null,n.outcome!=="Answered"?t.probeFailed(e):t.doubts(e).isSilent?this.
leave(e,"Delay"):t.probeAnswered(e)):n.type==="Searched"&&t.errand==="Search"?(t.errand=null,t.searched(e,n.outcome,n.is_last)):n.type==="Forget"&&(t.requests.clear(),t.runErrands(e),this.hasHome&&t.hangUp(
e),this.routes.delete(e.group),this.checking===e.group&&(this.checking=null))}checked(e,t,n){this.checking=null,this.putOffCheck(e),t.homeMayHelp=n==="Waiting"||n==="Silent";let s=o=>o&&!t.isStuck&&e.
now<o.until?o:null;n==="Answered"?([this.away,t.detour]=[s(this.away),s(t.detour)],this.checkDue.regular=Math.min(this.checkDue.regular,(this.away??t.detour)?.until??1/0)):n==="Waiting"?this.away=t.isStuck?
null:this.away:this.away&&e.decide({type:"Close",way:"Home"})}putOffCheck(e){this.checkDue={wanted:e.now+Wx,regular:e.after(Sn)}}leave(e,t){this.away=fc(e,Sn,t),e.decide({type:"Close",way:"Home"})}settle(e){
for(let[t,n]of this.routes){e.group=t,n.send(e,this.hasHome,this.away),n.runErrands(e);let s=this.isAway(n);n.wantsCheck&&=s,n.giveUp(e,this.outageLimit,n.wantsCheck||this.checking===t||s&&n.homeMayHelp),
this.hasHome&&!s&&n.hangUp(e)}this.checking===null&&this.check(e)}check(e){let[t]=[...this.routes].filter(([,o])=>this.isAway(o)&&(o.wantsCheck||o.requests.size>0)).sort(([,o],[,i])=>Number(i.wantsCheck)-
Number(o.wantsCheck)||o.checkedAt-i.checkedAt);if(!t)return;let[n,s]=t;e.hasCome(s.wantsCheck?this.checkDue.wanted:this.checkDue.regular)&&([s.wantsCheck,s.checkedAt,this.checking,e.group]=[!1,e.now,n,
n],e.decide({type:"Check",limit:hr(s.search.rounds)}))}};var hc=class{home;router;groups=new Map;held=new Map;dropped=new FinalizationRegistry(e=>{this.groups.delete(e),this.tell(e,{type:"Forget"})});lastId=0;events=[];timer;constructor(e,t){this.home=e,this.
router=new uc(e!==null,t)}add(e){return this.groups.set(++this.lastId,new WeakRef(e)),this.dropped.register(e,this.lastId),this.lastId}hold(e){return this.held.set(++this.lastId,e),this.lastId}release(e){
this.held.delete(e)}timeLeftMs(e,t){return this.router.deadlineOf(e,t)-Math.floor(performance.now())}isAtHome(e){return this.router.isAtHome(e)}tellAll(e){for(let t of this.groups.keys())this.tell(t,e)}tell(e,t){
if(!(this.events.push([e,t])>1))for(let n=this.events[0];n;this.events.shift(),n=this.events[0]){let s=Math.floor(performance.now()),{decisions:o,wake:i}=this.router.handle(s,Math.floor(Math.random()*
65536),...n);clearTimeout(this.timer),i<1/0&&(this.timer=setTimeout(()=>this.tell(0,{type:"Tick"}),Math.min(i-s,al))),o.sort(([,a],[,c])=>+(a.type==="Close")-+(c.type==="Close"));for(let[a,c]of o)c.type===
"Close"&&c.way==="Home"?this.home?.disconnect():this.groups.get(a)?.deref()?.act(c)}}};function a0({key:r},e,t){ne(Cs,t);let n=wl(zt(16),t);return r.first.signed(E.charter,{version:rl,owner:r.public,server:e,salt:n})}async function c0({links:r,timeLimitMs:e},t,n){let s=r.to(t.server,[t]),
{value:o}=await ut(s,{kind:"Found",value:n},"Chain",e),[i]=o.records;return x(i?.kind==="Genesis","Shape"),x(E.charter(i.charter.value)===E.charter(n.value),"OtherRequest"),{id:E.record(i),part:o}}var dc=class{group;board;problem=null;streams=new Map;copy;round=new AbortController;counting=Promise.resolve();constructor(e,t){this.group=e,this.board=t,this.copy=e.aside().copy()}async run(){let{board:e,
copy:t}=this;for(let n=1;!e.signal.aborted;n++){if(this.round=new AbortController,t.clearCursors(),await this.follow(AbortSignal.any([e.signal,this.round.signal])).catch(s=>this.round.abort(s)),!this.
round.signal.aborted)return this.drop([...this.streams.keys()]);this.problem=this.round.signal.reason,await ta(n,AbortSignal.any([e.signal]))}}async follow(e){let t=await this.copy.resume({mode:"Heads",
screen:0,signal:e}).catch(n=>{if(!(n instanceof Z&&n.refusal==="NoAccess"))throw n});for await(let n of t??[]){if(n.kind==="Reconnecting"&&(this.problem=n.cause),n.kind==="StreamRemoved"&&this.drop([n.
stream]),n.kind==="Snapshot"){let o=new Map(n.snapshot.streams.map(i=>[i.state.head.stream,i]));this.drop([...this.streams.keys()].filter(i=>!o.has(i)));for(let[i,a]of o)this.streams.set(i,{view:a,state:a.
state,base:this.streams.get(i)?.base});this.problem=null,await this.recount()}let s=n.kind==="Commits"&&this.streams.get(n.stream);s&&(s.state=n.state,await this.recount([n.stream]))}}recount(e=[...this.
streams.keys()]){let{round:t}=this,n=async()=>{for(let s of e)await this.count(s)};return this.counting=this.counting.then(n).catch(s=>t.abort(s)),this.counting}async count(e){let[{group:t,board:n},s]=[
this,this.streams.get(e)];if(!s||n.signal.aborted)return;let o=w=>w.stream===ji(e),[i,a]=[t.markers.find(o)?.next??0n,n.held().find(o)];a&&a.next>i&&(t.markers=vn(t.markers,[a]));let[{numbering:c,member:f},
{tip:l,settings:u}]=[s.view,s.state],h=c.position(gr(c.index(gr(i,a?.next??0n)),f.joined+1n)),d=c.position(l.tree.size),g=(h>=d?l.messages:s.base?.[0]===h?s.base[1]:null)??await this.messagesBefore(e,
h)??l.messages;s.base=h<=d?[h,g]:void 0;let p=Number(gr(l.messages-g,0n));this.streams.has(e)&&n.tell({group:t.id,stream:e,name:u.name,count:p})}async messagesBefore(e,t){let n=(await this.copy.read(e,
{kind:"From",start:t,count:1})).page[0]?.header;return n&&n.messages-BigInt(n.class==="Message"||n.class==="Purge")}drop(e){for(let t of e){let n=this.streams.get(t)?.state.settings.name;this.streams.
delete(t),n!==void 0&&this.board.tell({group:this.group.id,stream:t,name:n,count:null})}}};var zx=15e3,Vx=4,pc=class{user;groups;closed=new AbortController;counters;counts=new Map;untold=new Map;wake=()=>{};held={version:0n,markers:[]};marks={made:1,synced:0};syncing=Promise.resolve();constructor(e,t){
this.user=e,this.groups=t;let n={signal:this.closed.signal,held:()=>this.held.markers,tell:this.tell.bind(this)};this.counters=new Map(t.map(s=>[s.id,new dc(s,n)])),this.keepInSync();for(let s of this.
counters.values())s.run()}async*[Symbol.asyncIterator](){try{for(;!this.closed.signal.aborted;){let[e]=this.untold.values();e&&this.untold.delete(e.stream)?yield e:await new Promise(t=>{this.wake=t})}}finally{
this.close()}}markRead(e,t){let n=this.counters.get(e);if(!n)throw new RangeError("that group is not in this inbox");let s={stream:ji(t.stream),next:t.position+1n,time:t.header.time};n.group.markers=vn(
n.group.markers,[s]),this.marks.made++,n.recount([t.stream])}sync(){let e=this.syncing.then(async()=>{let{made:t,synced:n}=this.marks;for(let s of t>n?this.groups:[])await s.aside().persist();for(let s=1;!await this.
exchange();s++)if(s===Vx)return;this.marks.synced=t});return this.syncing=e.catch(()=>{}),e}problem(e){return this.counters.get(e)?.problem??null}close(){this.closed.abort(),this.wake()}async keepInSync(){
for(let{signal:e}=this.closed;!e.aborted;await It(zx,e).catch(()=>{}))(this.marks.made>this.marks.synced||[...this.counts.values()].some(({count:n})=>n))&&await this.sync().catch(()=>{})}async exchange(){
let{key:e,home:t,timeLimitMs:n}=this.user,[s,o]=[e.vault([]),this.groups.flatMap(({markers:u})=>u)];if(!t||!s)return!0;let[{version:i},a]=[this.held,zf(this.held.markers,o)],c=a?{version:i+1n,bytes:e.
sealMarkers(a)}:{version:i,bytes:new Uint8Array},f=e.signed(E.deposit,{home:t.server,vault:{...s,notes:[],markers:c}}),{value:l}=await ut(t,{kind:"Deposit",value:f},"Markers",n);return(l.version!==i||
l.bytes.length>0)&&(this.held={version:l.version,markers:e.openMarkers(l.bytes)},await Promise.all([...this.counters.values()].map(u=>u.recount()))),!zf(this.held.markers,o)}tell(e){let t=this.counts.
get(e.stream);t?.count===e.count&&t.name===e.name||(e.count===null?this.counts.delete(e.stream):this.counts.set(e.stream,e),this.untold.set(e.stream,e),this.wake())}};async function uu({home:r,timeLimitMs:e},t){if(!r)return null;let n=t.recovery(),s=n.signed(E.recall,{home:r.server,recovery:n.public});try{return(await ut(r,{kind:"Recall",value:s},"Vault",e)).value}catch(o){
throw nt(o,"NotRegistered")?new ft("NoAccount"):o}}async function hu({key:r,home:e,timeLimitMs:t},n,s){let o=r.vault(n);if(!e||!o)return;let i=s.length>0?A.vaultNotes:1/0,a={...o,notes:o.notes.slice(0,
i),groups:s.slice(0,i)},c=r.signed(E.deposit,{home:e.server,vault:a});await ut(e,{kind:"Deposit",value:c},"Done",t).catch(f=>{throw nt(f,"NotAllowed")?new ft("Outdated"):f})}async function f0({key:r,home:e,
timeLimitMs:t},n){if(!e)throw new RangeError("the client has no home");for(let s of r.phrase?[r.phrase.recovery(),r.first]:[r.first]){let o=s.signed(E.unregistration,{user:r.public,home:e.server,handle:n});
try{return void await ut(e,{kind:"Unregister",value:o},"Done",t)}catch(i){if(!nt(i,"NotAllowed"))throw i}}throw new ft(r.phrase?"Outdated":"NeedsPhrase")}function du({id:r,card:e}){let t=(e?[e.value.hint]:
[]).filter(n=>ne(Ve,n).length<=A.noteBytes/2);return{kind:"Group",id:r,hints:t}}function pu(r,e,t){let n=new Map;for(let s of t)s.kind==="Group"&&n.set(s.id,[...s.hints,...n.get(s.id)??[]]);for(let{id:s}of e)
n.delete(s);return[...e.map(s=>nr.restore(r,s.save())),...[...n].map(([s,o])=>new nr(r,s,o))]}var Gx=64;async function mu(r,e){let[t,n]=[new Array(r.length),r.entries()],s=async()=>{for(let[o,i]of n)t[o]=
await e(i)};return await Promise.all(Array.from({length:Gx},s)),t}var Xx=1024,As=class r{options;user;unfounded=new Map;constructor(e){this.options=e;let{key:t,transport:n,home:s,name:o="",timeLimitMs:i=2e4,spotCheckAfterMs:a=6e4,vouches:c=!0,protectsOwnership:f=!0}=e;
if(!Xe(o,A.labelBytes))throw new RangeError(`a name has at most ${A.labelBytes} bytes`);if(!(a>0))throw new RangeError("spotCheckAfterMs must be more than 0");let l=s?new io(n,s.server,n.addresses(s)):
null,[u,h]=[new oa(n,l!==null),new hc(l,i)],d=s?.addresses&&{server:s.server,addresses:s.addresses},m=d&&Gt(d)?d:null;this.user={key:t instanceof Vt?t:Vt.import(t.exportSeed()),name:o,home:l,homeHint:m,
links:u,cards:new Map,dispatcher:h,timeLimitMs:i,spotCheckAfterMs:a,vouches:c,protectsOwnership:f}}async register(e,t){let{key:n,home:s,dispatcher:o,timeLimitMs:i}=this.user;if(!s)throw new RangeError(
"the client has no home");let a=n.signed(E.registration,{user:n.public,home:s.server,handle:e,certificate:n.credential});await ut(s,t?{kind:"RegisterWithToken",registration:a,token:t}:{kind:"Register",
value:a},"Done",i),o.tellAll({type:"Mended"})}unregister(e){return f0(this.user,e)}get keyring(){return this.user.key}withKeys(e){return new r({...this.options,key:e})}static async recover(e,t){let n=new r(
{...t,key:e.recovery()}),s=await uu(n.user,e),o=n.withKeys(Vt.restore(e,s));return o.withGroups([],s?o.keyring.open(s):[])}deposit(e,t){return hu(this.user,[{kind:"Handle",value:e},...t.map(du)],[])}async replacement(e){
let{keyring:t,user:n}=this,{phrase:s}=t;if(!s)throw new ft("NeedsPhrase");let[o,i]=await uu(n,s).then(u=>[Vt.restore(s,u).keys.number,u?t.open(u):[]]).catch(()=>[0,[]]),[a,c]=[pu(n,e,i),Math.max(o,t.keys.
number)],l=(await mu(a,u=>u.laterKey(Rl).catch(()=>null))).map(u=>u!==null&&u-c<=Xx?u:0);return this.withKeys(t.replacement(Math.max(c,...l))).withGroups(a,i)}async announceKeys(e){let[t,n]=[e.map(({id:i})=>i),
new Map],s=hu(this.user,e.map(du),t).then(()=>null,i=>i),o=i=>(i instanceof Zt?i.cause:i)instanceof Yt;return await mu(e,i=>i.announceKeys().catch(a=>o(a)||n.set(i.id,a))),{home:await s,groups:n}}withGroups(e,t){
let n=t.find(s=>s.kind==="Handle")?.value??null;return{client:this,groups:pu(this.user,e,t),handle:n}}async found(e,t,n="SinceJoin"){if(!Xe(t,A.streamNameBytes))throw new RangeError(`a name has at mos\
t ${A.streamNameBytes} bytes`);let s=`${e.server} ${n} ${t}`,o=this.unfounded.get(s)??this.charterFor(e.server,n);this.unfounded.delete(s);try{let i=await this.chartered(e,o);return await i.create(t,n),
i}catch(i){throw this.unfounded.set(s,o),i}}charterFor(e,t="SinceJoin"){return a0(this.user,e,t)}async chartered(e,t){let{addresses:n}=e,{id:s,part:o}=await c0(this.user,e,t),i=this.group(s,n?[{server:e.
server,addresses:n}]:[]);return i.learn(o),i}async join(e,t){let n=Jr(e),s=this.invited(n);return{group:s,session:await s.join(n,t)}}async diagnose(e){return i0(this.user,Jr(e))}invited(e){return new nr(
this.user,e.group,e.hints,e)}group(e,t=[]){return new nr(this.user,e,t)}async open(e,t){let n=await e.read(),s=n===null?await t():this.restore(n);return s.keepIn(e),n===null&&await s.persist(),s}inbox(e){
return new pc(this.user,e)}restore(e){return nr.restore(this.user,e)}};var Io=class{addresses({web:e}){return e&&Yx(e)?[e.replace(/\/+$/,"")]:[]}async*call({address:e,body:t,signal:n}){let s={method:"POST",body:t,signal:n,redirect:"error",credentials:"same-origin",referrerPolicy:"\
no-referrer"},o=await fetch(e+Bd,s);if(o.status!==200||!o.body)throw new Error(`HTTP status ${o.status}`);let i=o.body.getReader();for(let a=await i.read();!a.done;a=await i.read())yield a.value}};function Yx(r){
if(!URL.canParse(r))return!1;let{protocol:e,hostname:t}=new URL(r);return e==="https:"||e==="http:"&&/^(localhost|127(\.\d+){3}|\[::1\])$/.test(t)}function B(r,e,...t){let n=document.createElement(r);return e&&(n.className=e),n.append(...t),n}function Ke(r,e,...t){let n=B("button",r,...t);return n.type="button",n.addEventListener("click",e),n}function l0(){
let r=e=>{e.detail<=1||(e.preventDefault(),e.stopPropagation())};addEventListener("click",r,{capture:!0})}function J(r){let e=document.getElementById(r);if(!e)throw new Error(`the page has no #${r}`);
return e}function xe(r){return B("bdi","",_o(r))}function _o(r){return r.replace(/\p{Bidi_Control}/gu,"")}function mc(r){return/[^\s\p{Cc}\p{M}\p{Default_Ignorable_Code_Point}\u2800]/u.exec(r)?.[0]}function Os(r){
return r.required=!0,r.addEventListener("input",()=>r.setCustomValidity(mc(r.value)?"":"Type a name that can be seen.")),r}function gu(r){return mc(r)?.toUpperCase()??""}function gc(r,e){let t=B("span",
"avatar",gu(e));return t.style.setProperty("--hue",String(Number.parseInt(r.slice(0,4),16)%360)),t.dataset.key=r,t.ariaHidden="true",t}function wc(r,e){let t=r.querySelector(".unread")??r.appendChild(
B("span","unread"));t.textContent=e>999?"999+":`${e}`,e===0&&t.remove()}function Ms(...r){let e=Object.assign(Ke("close",()=>t.remove()),{ariaLabel:"Close"}),t=B("p","banner",B("span","",...r),e);return t}
function Br(r){let e=B("code","",r.slice(0,8));return e.title=r,e}function Ze(r,e){return`${r.toLocaleString("en")} ${e}${Number(r)===1?"":"s"}`}function yc(){let{port1:r,port2:e}=new MessageChannel;return new Promise(
t=>{r.onmessage=t,e.postMessage(null)}).finally(()=>r.close())}var u0={invite:"Group id",chain:"Authority chain",snapshot:"Snapshot",history:"History",tail:"Live tail"},xc=class{lines=new Map;serverNames=new Map;constructor(){for(let e of Object.keys(u0))this.lines.
set(e,Object.assign(B("li",""),{id:`check-${e}`})),this.set(e,"waiting");J("checks").replaceChildren(...this.lines.values())}set(e,t,...n){let s=this.lines.get(e);s?.setAttribute("class",t),e==="tail"&&
(J("details").className=`pill mark ${t}`),s?.replaceChildren(B("strong","",u0[e],B("span","unseen",`: ${t}. `)),B("small","",...n))}failRunning(){for(let[e,t]of this.lines)t.className==="running"&&this.
set(e,"failed")}server(e){let t=this.serverNames.get(e),n=B("span","who",...t?[xe(t)," "]:[],Br(e));return n.dataset.server=e,n}showChain(e,{card:t}){if(t){let{server:s}=t.value.hint;this.serverNames.
set(s,t.value.name);for(let o of document.querySelectorAll(`[data-server="${s}"]`))o.replaceWith(this.server(s))}this.set("chain","passed",`${Ze(e.records.length,"signed record")} from that id`);let n=e.
tenures.map(({number:s,server:o})=>{let i=e.tenures[s+1]?.copied===null?"sealed":"ended by a loss",a=s===e.current.number;return B("li",a?"current":"",this.server(o),B("small","",`Tenure ${s}, ${a?"go\
verns now":i}`))});J("tenures").replaceChildren(...n)}showSnapshot({statement:e,streams:t}){this.set("snapshot","passed",`${Ze(t.length,"stream")}, signed by tenure ${e.value.tenure}`)}};var Zx=2e3;function Lo(r){return(r instanceof ie?r.errors.map(({cause:t})=>t):[r]).find(t=>t instanceof _e)}async function $t(r,e=t=>{}){for(;;){let t=new Promise(n=>setTimeout(n,Zx*(1+Math.random())));
try{return await r()}catch(n){if(!(n instanceof ie||n instanceof At)||Lo(n))throw n;e(n),await t}}}var xu=(r,e)=>e.some(t=>r instanceof t),h0,d0;function Jx(){return h0||(h0=[IDBIndex,IDBObjectStore,IDBCursor,IDBDatabase,IDBTransaction])}function Qx(){return d0||(d0=["advance","continue","continueP\
rimaryKey"].map(r=>IDBCursor.prototype[r]))}var bu=new WeakMap,wu=new WeakMap,bc=new WeakMap;function eb(r){let e=new Promise((t,n)=>{let s=()=>{r.removeEventListener("success",o),r.removeEventListener(
"error",i)},o=()=>{t(Un(r.result)),s()},i=()=>{n(r.error),s()};r.addEventListener("success",o),r.addEventListener("error",i)});return bc.set(e,r),e}function tb(r){if(bu.has(r))return;let e=new Promise(
(t,n)=>{let s=()=>{r.removeEventListener("complete",o),r.removeEventListener("error",i),r.removeEventListener("abort",i)},o=()=>{t(),s()},i=()=>{n(r.error||new DOMException("AbortError","AbortError")),
s()};r.addEventListener("complete",o),r.addEventListener("error",i),r.addEventListener("abort",i)});bu.set(r,e)}var vu={get(r,e,t){if(r instanceof IDBTransaction){if(e==="done")return bu.get(r);if(e===
"store")return t.objectStoreNames[1]?void 0:t.objectStore(t.objectStoreNames[0])}return Un(r[e])},set(r,e,t){return r[e]=t,!0},has(r,e){return r instanceof IDBTransaction&&(e==="done"||e==="store")?!0:
e in r}};function w0(r){vu=r(vu)}function rb(r){return Qx().includes(r)?function(...e){return r.apply(ku(this),e),Un(this.request)}:function(...e){return Un(r.apply(ku(this),e))}}function nb(r){return typeof r==
"function"?rb(r):(r instanceof IDBTransaction&&tb(r),xu(r,Jx())?new Proxy(r,vu):r)}function Un(r){if(r instanceof IDBRequest)return eb(r);if(wu.has(r))return wu.get(r);let e=nb(r);return Object.is(e,r)||
(wu.set(r,e),bc.set(e,r)),e}var ku=r=>bc.get(r);function y0(r,e,{blocked:t,upgrade:n,blocking:s,terminated:o}={}){let i=indexedDB.open(r,e),a=Un(i);return n&&i.addEventListener("upgradeneeded",c=>{n(Un(
i.result),c.oldVersion,c.newVersion,Un(i.transaction),c)}),t&&i.addEventListener("blocked",c=>t(c.oldVersion,c.newVersion,c)),a.then(c=>{o&&c.addEventListener("close",()=>o()),s&&c.addEventListener("v\
ersionchange",f=>s(f.oldVersion,f.newVersion,f))}).catch(()=>{}),a}var sb=["get","getKey","getAll","getAllKeys","count"],ob=["put","add","delete","clear"],yu={};function p0(r,e){if(!(r instanceof IDBDatabase&&!(e in r)&&typeof e=="string"))return;if(yu[e])return yu[e];
let t=e.replace(/FromIndex$/,""),n=e!==t,s=ob.includes(t);if(!(t in(n?IDBIndex:IDBObjectStore).prototype)||!(s||sb.includes(t)))return;let o=async function(i,...a){let c=this.transaction(i,s?"readwrit\
e":"readonly"),f=c.store;return n&&(f=f.index(a.shift())),(await Promise.all([f[t](...a),s&&c.done]))[0]};return yu[e]=o}w0(r=>({...r,get:(e,t,n)=>p0(e,t)||r.get(e,t,n),has:(e,t)=>!!p0(e,t)||r.has(e,t)}));
var ib=["advance","continue","continuePrimaryKey"],m0={},Eu=new WeakMap,x0=new WeakMap,ab={get(r,e){if(!ib.includes(e))return r[e];let t=m0[e];return t||(t=m0[e]=function(...n){Eu.set(this,x0.get(this)[e](
...n))}),t}};async function*cb(...r){let e=this;if(e instanceof IDBCursor||(e=await e.openCursor(...r)),!e)return;e=e;let t=new Proxy(e,ab);for(x0.set(t,e),bc.set(t,ku(e));e;)yield t,e=await(Eu.get(t)||
e.continue()),Eu.delete(t)}function g0(r,e){return e===Symbol.asyncIterator&&xu(r,[IDBIndex,IDBObjectStore,IDBCursor])||e==="iterate"&&xu(r,[IDBIndex,IDBObjectStore])}w0(r=>({...r,get(e,t,n){return g0(
e,t)?cb:r.get(e,t,n)},has(e,t){return g0(e,t)||r.has(e,t)}}));var Su="guildhall.group.",fb=1e3;function v0(){navigator.storage?.persist()}function Bo(){return localStorage.getItem("guildhall.name")??""}function kc(r){localStorage.setItem("guildhall.name",r)}function fn(){
return Object.keys(localStorage).filter(e=>e.startsWith(Su)).sort().map(e=>JSON.parse(localStorage.getItem(e)??""))}var b0;async function lb(r){b0??=y0("guildhall",1,{upgrade:t=>t.createObjectStore("g\
roups")});let e=await b0;return{read:async()=>await e.get("groups",r)??null,async update(t){let{store:n,done:s}=e.transaction("groups","readwrite",{durability:"strict"});await Promise.all([n.get(r).then(
o=>n.put(t(o??null),r)),s])}}}var Cr=class r{constructor(e,t,n){this.group=e;this.store=t;[this.name,this.open,this.end]=[n?.name,n?.open??e.id,n?.end??null];let s=()=>this.state==="owed"&&this.save();
addEventListener("pagehide",s),document.addEventListener("visibilitychange",s)}group;store;name;open;end;state="ready";isKept=!1;static async open(e,t,n=null){let[s,o]=[vc(t),await lb(t)],i=await o.read()??
s?.saved;return new r(i?e.restore(i):n?e.invited(n):e.group(t),o,s)}keep(){return this.isKept||this.group.keepIn(this.store),this.isKept=!0,this.group}setEnd(e){return this.end=e,this.save()}setOpen(e){
this.open=e,this.list(vc(this.group.id)?.saved)}async save(){this.name!==void 0&&(await this.keep().persist(),this.list(void 0))}list(e){let{group:t,name:n="",open:s,end:o}=this,i={id:t.id,name:n,open:s,
end:o,saved:e};localStorage.setItem(Su+t.id,JSON.stringify(i))}saveSoon(){if(this.state!=="ready"){this.state="owed";return}this.save(),this.state="pausing",setTimeout(()=>{let e=this.state==="owed";this.
state="ready",e&&this.saveSoon()},fb)}};function vc(r){return JSON.parse(localStorage.getItem(Su+r)??"null")}function Ts(){let[r,e]=[localStorage.getItem("guildhall.keys"),localStorage.getItem("guildhall.key")];return r?JSON.parse(r):e?{keyring:e}:E0(Vt.generate())}function Rs(r){return localStorage.setItem(
"guildhall.keys",JSON.stringify(r)),r}function E0(r){return Rs({keyring:r.export(),unsaved:r.phrase?.words()})}function sr(){return Vt.import(Ts().keyring)}function Oc(){return Ts().unsaved}function Ec(r){
return Promise.all(fn().map(async({id:e})=>(await Cr.open(r,e)).group))}function k0({home:r,groups:e}){if(e.size>0)throw new Error(`${e.size} of your groups did not take the change, and your earlier k\
ey may still work there`);if(r)throw r}var ub=3e3,Ac=class{constructor(e){this.home=e;this.options={home:e,transport:new Io}}home;options;client(e=""){return new As({...this.options,key:sr(),name:e,protectsOwnership:!Oc()})}async register(e,t){
await e.register(Sc(e),t).catch(n=>{if(!(n instanceof Ue&&n.problem.kind==="HandleTaken"))throw n})}async registerUnlessSilent(e){let t=new Promise(n=>setTimeout(n,ub));await Promise.race([$t(()=>this.
register(e)),t])}async list(e,t){let n=[...new Set([t.id,...fn().map(({id:s})=>s)])].sort().join();Ts().listed===n||!e.keyring.certificate||(await e.deposit(Sc(e),[t,...await Ec(e)]),Rs({...Ts(),listed:n}))}async addPhrase(){
let e=Ts();E0(sr().withRecovery());let t=this.client();await t.deposit(Sc(t),[]).catch(n=>{throw n instanceof ft&&Rs(e),n}),k0(await t.announceKeys(await Ec(t)))}async confirmSaved(e){let t=this.client();
t.keyring.unlocked(fr.parse(e)),await this.register(t),await t.deposit(Sc(t),await Ec(t)),Rs({...Ts(),unsaved:void 0})}async replaceKey(e){let t=this.client().withKeys(sr().unlocked(fr.parse(e))),{client:n,
groups:s}=await t.replacement(await Ec(t));Rs({keyring:n.keyring.export()}),k0(await n.announceKeys(s))}async restore(e){let[{client:t,groups:n},s]=[await As.recover(fr.parse(e),this.options),sr()],o=s.
public===t.keyring.public;if(!o&&fn().length>0)throw new Error("this browser holds another member, who would be lost; use another browser profile");Rs({keyring:(o&&s.keys.number>t.keyring.keys.number?
s:t.keyring).export()});let i=async a=>{let c=await a.snapshot().catch(()=>null),f=await Cr.open(t,a.id);f.group.merge(a.save()),f.name=c?c.streams[0]?.state.settings.name:f.name??a.id.slice(0,8),await f.
save()};await Promise.all(n.map(i))}};function Sc({keyring:r}){return`web-${r.public.slice(0,16)}`}var S0="No server could answer for this group. Try again in a moment.",hb={InviteInvalid:"This invite has expired, is used up or was revoked, or its circle has banned you or is holding it back. Ask fo\
r a new one.",WrongKey:"The key in this browser has been replaced. Restore from your recovery phrase to go on.",Banned:"You are banned from this group.",NoAccess:"You are not a member here. To come in\
, you need an invite."};function Au(r,e){return r instanceof ie&&r.errors.some(({cause:t})=>t instanceof Ue&&t.problem.kind===e)}function Nr(r){let e=r instanceof Z&&hb[r.refusal];if(e)return e;if(r instanceof
Ue&&r.problem.kind==="Full")return"This server is full, and takes no more accounts. Ask its operator for more room.";if(r instanceof Zt)return`No receipt came, so that may or may not be saved. ${Nr(r.
cause)}`;if(r instanceof Ft)return"The server is full. Members can still read, leave and delete. Ask its operator for more room.";let t=o=>Au(r,o);if(t("Full"))return"Your home says that the group's s\
erver is full. Ask its operator for more room.";if(t("Stopped"))return"Your home says that the group is stopped. Ask the operator of its server.";if(r instanceof Ue&&r.problem.kind==="BadToken")return"\
That token is not valid. It may have expired, or be used up.";if(Ou(r))return`This server does not let you register. Ask its operator for a token, or to allow your key: ${sr().public}`;let n=Lo(r);if(n)
return`A server's answer failed the check \u201C${n.failure}\u201D, and was thrown away.`;if(r instanceof ie)return S0;let s=_o(r instanceof Error?r.message:String(r));return`${s.charAt(0).toUpperCase()}${s.
slice(1)}.`}function A0(r){let e=Nr(r instanceof Zt?r.cause:r);return`${e===S0?"No receipt has come yet.":e} The page keeps trying.`}function Ou(r){return r instanceof Ue&&r.problem.kind==="NotAllowed"}
function ot(r){let e=r instanceof Be&&r.evidence,t=e?Ke("link",()=>db(e),"Save the evidence"):"";J("problem").replaceChildren(Ms(Nr(r),t&&" ",t))}async function Mc(r,e){r.inert=!0;try{await e()}catch(t){
r.inert=!1,ot(t)}}function Hr(){J("problem").replaceChildren()}function db(r){let e=URL.createObjectURL(new Blob([new Uint8Array(r)]));Object.assign(document.createElement("a"),{href:e,download:"fork.\
evidence"}).click()}var Pr=J("dialog");function _t(r,e,t,n){let s=!1,[o,i]=[B("p",""),B("button","",t)];[o.role,i.type,Pr.ariaLabel]=["alert","submit",r];let a=Ke("link",()=>Pr.close(),"Not now"),c=B("form","",B("h1","",
r),...e,o,B("footer","",i,a));return c.addEventListener("submit",async f=>{f.preventDefault(),[i.disabled,o.textContent]=[!0,""];try{await n(),s=!0,c.isConnected&&Pr.close()}catch(l){o.append(Nr(l))}i.
disabled=!1}),Pr.replaceChildren(c),Pr.onclose=()=>Pr.open||c.remove(),Pr.open||Pr.showModal(),(c.querySelector("textarea, input")??i).focus(),new Promise(f=>Pr.addEventListener("close",()=>f(s),{once:!0}))}
function Ur(r,e){return B("label","",r,e)}var Rc=class{constructor(e,t){this.group=e;this.enter=t}group;enter;draw(e,t){let n=e&&!e.settings.rules.closed,s=n&&(e.role!=="Member"||!e.settings.rules.no_circles);Mu("new-circle",s&&(()=>this.createCircle())),
Mu("make-invite",n&&t&&t.role!=="Member"&&(()=>this.invite(e,t)));let o=t?.id===this.group.id;Mu("leave",t&&!(o&&t.role==="Owner")&&(()=>this.leave(t))),J("leave").textContent=`Leave this ${o?"group":
"circle"}`}createCircle(){let e=Os(B("input",""));_t("New circle",["Only those whom you invite can see a circle, or tell that it exists.",Ur("Name",e)],"Create",async()=>this.enter(await this.group.createCircle(
e.value.trim())))}invite(e,t){let n=e.role==="Member"?[t.id]:[e.id,t.id],s=e.role==="Member"?"Any member of the group who has":"Anyone who has",o=B("div","",`${s} the link can join `,xe(t.settings.name),
" for 7 days.");_t("Invite people",[o],"Make a link",async()=>{let i=new URL(`#${await this.group.invite(n)}`,location.href).href,a=Object.assign(B("textarea",""),{value:i,readOnly:!0,rows:5});_t("Inv\
ite people",[o,Ur("Link",a)],"Copy",()=>navigator.clipboard.writeText(i)),a.select()})}leave({id:e,settings:t}){let n=e===this.group.id?" or its circles":"",s=["You will no longer be able to read ",xe(
t.name),`${n}. Your messages stay.`];_t("Leave?",[B("div","",...s)],"Leave",()=>this.group.leave(e))}};function Mu(r,e){Object.assign(J(r),{hidden:!e,onclick:e||null})}var Tc=class{constructor(e,t){this.stream=e;this.send=t;this.box.value="";let n=J("compose");n.addEventListener("keydown",s=>{s.target!==this.box||s.key!=="Enter"||s.shiftKey||s.isComposing||(s.preventDefault(),
n.requestSubmit())}),n.addEventListener("submit",s=>{s.preventDefault(),this.box.value.trim()&&this.submit(),this.focus()})}stream;send;box=J("draft");drafts=new Map;focus(){this.box.focus()}show(e){this.
drafts.set(this.stream,this.box.value),this.stream=e;let t=this.box.cloneNode();t.value=this.drafts.get(e)??"",this.box.replaceWith(t),this.box=t}close(){J("compose").hidden=!this.box.value}submit(){Hr();
try{if(new TextEncoder().encode(this.box.value).length>A.bodyBytes)throw new RangeError(`a message has at most ${Ze(A.bodyBytes,"byte")}`);this.send(this.stream,this.box.value),this.box.value=""}catch(e){
ot(e)}}};var pb={receipt:"Waiting for a receipt",tail:"Waiting for a message that is saved"},mb="This group cannot be reached. It will catch up by itself.",gb="The group's server no longer shows the history th\
at this browser has checked. Tell the group's owner",[wb,yb]=[5,2e3],Ic=class{constructor(e,t){this.checks=e;this.register=t}checks;register;pause="Catching up";isOut=!1;isBroken=!1;offsetS=0;backlog;isRegistering=!1;awaited=null;session=null;ended=new AbortController;watch(e){
let{signal:t}=this.ended;this.session=e,addEventListener("offline",()=>this.reconnect("This device is offline"),{signal:t}),addEventListener("online",()=>this.reconnect(),{signal:t}),document.addEventListener(
"visibilitychange",()=>document.hidden||this.reconnect(),{signal:t})}reconnect(e="Reconnecting"){this.session?.reconnect(),this.pause=e,this.draw()}handle(e){if(e.kind==="Snapshot")[this.pause,this.isOut,
this.isBroken]=["Catching up",!1,!1],this.offsetS=e.snapshot.statement.value.time-performance.now()/1e3;else if(e.kind==="Commits"&&!this.pause)this.noteAge(e.state.tip.time);else if(e.kind==="CaughtU\
p")this.pause=null;else if(e.kind==="Reachable")this.isOut=!e.isReachable;else if(e.kind==="Reconnecting")this.pause=`Reconnecting. ${Nr(e.cause)}`,this.isOut||=e.cause instanceof ie||e.cause instanceof
At,this.isBroken||=["Rollback","Fork"].includes(Lo(e.cause)?.failure??""),Au(e.cause,"NotRegistered")&&this.registerAgain();else return;this.draw()}get isFollowing(){return!this.ended.signal.aborted}checkHistory(){
if(this.isBroken)throw new Error("nothing is sent until the server shows this history again")}noteAge(e){let t=()=>{this.backlog=void 0,this.draw()};clearTimeout(this.backlog),this.backlog=performance.
now()/1e3+this.offsetS-e>wb?setTimeout(t,yb):void 0}async registerAgain(){this.isRegistering||(this.isRegistering=!0,await this.register().catch(e=>e instanceof ie||ot(e)),this.isRegistering=!1)}setAwaited(e){
this.awaited=e,this.draw()}end(){this.ended.abort(),J("outage").replaceChildren(),this.checks.set("tail","waiting","Ended")}draw(){if(this.ended.signal.aborted)return;let e=this.isBroken?`${gb}.`:this.
isOut?mb:"";J("outage").textContent!==e&&(J("outage").textContent=e);let t=this.backlog?"Catching up":this.awaited&&pb[this.awaited],n=this.pause??(this.isOut?"Waiting for the authority":t);this.checks.
set("tail",n?"running":"passed",n??"Each commit links to the last")}};var O0=5;function xb({addressed:r}){let{content:e}=r.entry;return e.kind==="SetName"?"a change of name":e.kind==="Message"&&/^text\//i.test(e.content_type)?xe(new TextDecoder().decode(e.body).slice(0,
80)):`a ${e.kind.toLowerCase()}`}var _c=class{constructor(e,t){this.group=e;this.keep=t}group;keep;root=Object.assign(B("div","offer"),{id:"lost",hidden:!0});draw(){let e=this.group.lost();this.root.hidden=
e.length===0;let t=e.slice(0,O0).flatMap((a,c)=>[c>0?", ":"",xb(a)]),n=Ke("link",()=>Mc(n,()=>this.each(e,a=>this.group.repeat(a))),"Send again"),s=Ke("link",()=>this.each(e,a=>this.group.dismiss(a)),
"Dismiss"),i=[`The server ${e.every(({isCertain:a})=>a)?"has":"may have"} lost ${Ze(e.length,"commit")} of yours: `,...t];this.root.replaceChildren(B("p","",...i,e.length>O0?", and more. ":". ",n," ",
s))}async each(e,t){try{for(let n of e)await t(n)}finally{this.keep(),this.draw()}}};var Lc=class{lines=new Map;show(e,...t){this.drop(e);let n=Ms(...t);this.lines.set(e,n),J("notice").prepend(n)}drop(e){this.lines.get(e)?.remove(),this.lines.delete(e)}};function M0({current:{copied:r,
server:e},tenures:t},n){if(r!==null)return[`The group has gone on from a copy. What was saved after ${new Date(r*1e3).toLocaleString()} may be lost.`];let s=n.server(e);return t.at(-2)?.server===e?["T\
he group's server, ",s,", has a new key. The owner signed for it."]:["The group was just handed to ",s,". The owner and both servers signed for it."]}var bb=20,Bc=class{constructor(e,t){this.group=e;this.people=t;this.root.id="offers",this.root.ariaLabel="Offers"}group;people;root=B("ul","");rows=new Map;drawn="";asked=0;mayHaveAny=!1;handle({kind:e}){
(e==="Offers"||(e==="Snapshot"||e==="Reachable")&&this.mayHaveAny)&&this.refresh()}async refresh(){this.mayHaveAny=!0;let e=++this.asked,n=await $t(async()=>{let a=[];if(e===this.asked)for await(let c of this.
group.offers())a.push(c);return a}).catch(()=>null);if(!n||e!==this.asked||(this.mayHaveAny=n.length>0,JSON.stringify(n)===this.drawn))return;this.drawn=JSON.stringify(n);let s=n.sort((a,c)=>c.expires-
a.expires).slice(0,bb),o=n.length-s.length,i=s.map(a=>[JSON.stringify(a),a]);this.rows=new Map(i.map(([a,c])=>[a,this.rows.get(a)??this.row(c)])),this.root.replaceChildren(...this.rows.values(),...o>0?
[B("li","offer",`and ${Ze(o,"older offer")}`)]:[])}row({circle:e,name:t,maker:n}){let s=async a=>{await Mc(i,()=>this.group.write(e,{kind:a})),await this.refresh()},o=["Accept","Decline"].map(a=>Ke("l\
ink",()=>s(a),a)),i=B("li","offer",B("span","",this.people.label(n)," offers you a place in ",xe(t)),...o);return i}};var Cc=class{constructor(e,t){this.outbox=e;this.screen=t;e.onChange(()=>this.draw())}outbox;screen;rows=new Map;seen=new Set;isStarted=!1;start(){this.isStarted=!0,this.draw()}send(e,t){this.added(this.
outbox.addText(crypto.randomUUID(),e,t))}retract({stream:e,position:t,entry:n}){let s=`retract ${e} ${t} `;if(!n||[...this.rows.keys()].some(i=>i.startsWith(s)))return;let o={kind:"Retract",position:t,
salt_hash:E.salt(n.salt)};this.added(this.outbox.add(s+crypto.randomUUID(),e,o))}saw(e){if(this.isStarted&&this.rows.size===0)return;let t=new Set(e.map(({header:n})=>n.author));for(let{id:n,status:s,
authorHash:o}of this.outbox.items())s==="Waiting"&&t.has(o)&&this.seen.add(n);this.draw()}added(e){e.catch(ot),this.start(),J("outbox").lastElementChild?.scrollIntoView({block:"nearest"})}draw(){if(!this.
isStarted)return;let e=new Map(this.outbox.items().flatMap(n=>this.isListed(n)?[[n.id,n]]:[]));for(let[n,{shown:s,content:o}]of this.rows){if(e.has(n))continue;s.remove(),this.rows.delete(n);let i=o?.
kind==="Message"&&this.outbox.get(n);i&&this.screen.stream(i.stream)?.timeline.scrollToEnd()}for(let n of e.values())this.drawRow(n);let t=n=>[...e.values()].some(s=>s.status===n&&this.isReadable(s));
this.screen.setAwaited(t("Sent")?"tail":t("Waiting")?"receipt":null)}isListed(e){let{id:t,stream:n,position:s}=e;return s===null?!this.seen.has(t):(this.seen.delete(t),this.rows.has(t)&&(!this.isReadable(
e)||s>=(this.screen.stream(n)?.timeline.end??0n)))}isReadable({stream:e,position:t}){let n=this.screen.stream(e)?.timeline.member.floor;return n!==void 0&&(t??n)>=n}drawRow(e){let t=this.rows.get(e.id)??
this.addRow(e),[n,s,o]=this.describe(e);if(t.status===n+o)return;let i=(f,l)=>Ke("link",()=>l().catch(ot),f),a=n==="held"||n==="failed"&&e.content,c=B("small","",s,xe(t.streamName),o);a&&c.append(i("S\
end again",()=>this.outbox.retry(e.id))),n!=="waiting"&&n!=="saved"&&c.append(i(a?"Discard":"Dismiss",()=>this.outbox.discard(e.id))),[t.status,t.shown.className]=[n+o,n],t.shown.lastElementChild?.replaceWith(
c)}addRow({id:e,stream:t,content:n}){let s=this.screen.stream(t),o=n?.kind==="Retract"?["Retract: ",xe(s?.timeline.textAt(n.position)?.slice(0,80)??`#${n.position}`)]:[xe(n?.kind==="Message"?new TextDecoder().
decode(n.body):"")],i=B("li","",B("p","unsent",...o),B("small","")),a={shown:i,content:n,streamName:s?.name??"a circle that you are no longer in",status:""};return this.rows.set(e,a),J("outbox").append(
i),a}describe(e){let[{status:t,failure:n},{problem:s}]=[e,this.outbox];return n?["failed","To ",`: ${vb(n)}`]:t==="Waiting"?s?["held","To ",`: ${A0(s)}`]:["waiting","Sending to ",""]:this.isReadable(e)?
["saved","Saved in ",""]:["unreadable","Saved in ",", where you can no longer read it."]}};function vb(r){return r==="Unknown"?"It may have been saved before you were removed.":r==="Lost"?"The server \
has lost a message of yours, which this browser no longer has.":Nr(r==="NotMember"?new as:new Z(r))}var kb=500,Nc=class{constructor(e,t){this.group=e;this.onNewKey=t}group;onNewKey;keyNumbers=new Map;former=new Set;names=new Map;current=new Set;wanted=new Set;isAsking=!1;edits=null;isDrawn=!0;label(e){
return this.want(e),this.knownLabel(e)}knownLabel(e){let t=B("span","who",xe(this.nameOf(e))," ",Br(e));return t.dataset.key=e,t.classList.toggle("former",this.former.has(e)),t}avatar(e){return gc(e,this.
nameOf(e))}keyTag(e,t,n){let s=B("small","tag");return Object.assign(s.dataset,{signer:e,number:t,words:n}),s.title="A key is replaced when a device is lost or stolen.",this.drawTag(s),s}drawTag(e){let{
signer:t="",number:n,words:s=""}=e.dataset;!e.textContent&&(this.keyNumbers.get(t)??0)>Number(n)&&(e.textContent=s)}holdTo(e){this.edits!==e&&this.current.clear(),this.edits=e}notePurges(e){e.some(({header:t,
changesRoster:n})=>t.class==="Purge"&&n)?this.refresh():this.former.size>0&&e.some(({entry:t})=>t?.content.kind==="Purge")&&this.refresh()}refresh(){this.current.clear();for(let{dataset:e}of document.
querySelectorAll("[data-key]"))this.want(e.key??"")}setRow(e,t){this.current.add(e),this.note(e,t)}note(e,{profile:t,keys:n}){let s=this.keyNumbers.get(e)??n.number;this.former.delete(e),this.names.set(
e,t.name),this.keyNumbers.set(e,Math.max(s,n.number)),n.number>s&&this.onNewKey(e),this.isDrawn=!1}want(e){this.current.has(e)||(this.current.add(e),this.wanted.add(e),this.isAsking||this.ask())}async ask(){
for(this.isAsking=!0,await yc();this.wanted.size>0;){let e=[...this.wanted];this.wanted.clear();try{let t=await $t(()=>this.group.members(this.group.id,e));for(let[o,i]of t)this.note(o,i);this.draw();
let n=e.filter(o=>!t.has(o)),s=n.length>0?await $t(()=>this.recentNames()):null;for(let o of n)this.former.add(o),this.names.set(o,s?.get(o)??"");this.isDrawn=!1,this.draw()}catch(t){t instanceof Z||ot(
t)}}this.isAsking=!1}async recentNames(){let e=new Map,{page:t}=await this.group.read(this.group.id,{kind:"Before",end:2n**64n-1n,count:kb});for(let{author:n,content:s}of t.flatMap(({entry:o})=>o??[]))
s.kind==="Join"||s.kind==="Create"?e.set(n,s.profile.name):s.kind==="SetProfile"?e.set(n,s.value.name):s.kind==="SetName"&&e.set(n,s.value);return e}draw(){if(!this.isDrawn){this.isDrawn=!0;for(let e of document.
querySelectorAll("[data-key]")){let t=e.dataset.key??"",n=e.querySelector("bdi"),s=n?this.nameOf(t):gu(this.nameOf(t));e.classList.toggle("former",this.former.has(t)),(n??e).textContent!==s&&((n??e).textContent=
s)}for(let e of document.querySelectorAll("[data-signer]"))this.drawTag(e)}}nameOf(e){let t=this.names.get(e)??"";return mc(t)?t:"someone"}};var Eb=1e3,R0=40,T0={Owner:0,Moderator:1,Member:2},Hc=class{constructor(e,t,n,s){this.group=e;this.stream=t;this.people=n;this.onChange=s}group;stream;people;onChange;roles=new Map;listed=null;wanted=null;isListing=!1;async load({
tip:e}){if(this.wanted=e.roots.roster,!this.isListing){this.isListing=!0;try{for(;this.listed!==this.wanted;){let t=this.wanted;this.roles=await $t(()=>this.list()),this.listed=t;for(let[n]of this.shown())
this.people.want(n);this.onChange()}}catch(t){t instanceof Z||ot(t)}this.isListing=!1}}follow(e){e.members<=R0&&this.load(e)}roleOf(e){return this.roles.get(e)}rows(e){let t=this.shown(),n=t.map(([o,i])=>B(
"li","",this.people.avatar(o),this.people.knownLabel(o),this.people.keyTag(o,0,"new key"),i==="Member"?"":B("small","role",i.toLowerCase()))),s=e-BigInt(t.length);return s>0n&&t.length>0?[...n,B("li",
"more",`and ${Ze(s,"other")}`)]:n}shown(){return[...this.roles].sort(([,e],[,t])=>T0[e]-T0[t]).slice(0,R0)}async list(){let e=new Map;for await(let[t,n]of this.group.list(this.stream,"Roster"))if(this.
stream===this.group.id&&this.people.setRow(t,n),e.set(t,n.role).size>=Eb)break;return e}};var Pc=class{root;choose;name=xe("");constructor(e,t){this.choose=Ke(e,t,this.name),this.root=B("li","",this.choose)}draw(e,t,n){this.name.textContent!==e&&(this.name.textContent=e),wc(this.choose,t),
this.choose.ariaCurrent=String(n)}};var Sb=300,Ab=new Intl.DateTimeFormat(void 0,{timeStyle:"short"}),Ob=new Intl.DateTimeFormat(void 0,{dateStyle:"medium",timeStyle:"medium"}),Mb=new Intl.DateTimeFormat(void 0,{dateStyle:"full"});function Ru({
header:r}){return Mb.format(r.time*1e3)}function Co(r,{position:e,id:t,header:n},...s){let o=n.time*1e3,i=B("span","stamp",Ab.format(o),B("span","",` \xB7 #${e}`));return i.title=`${Ob.format(o)}
Commit ${t}
Tenure ${n.tenure}`,B("li",r,...s,i)}function Tu(r,e){let t=` A message was here, and commit #${e} provably removed it.`;return Co("withheld",r,B("p","",B("strong","","Withheld."),t))}function I0(r,e){
if(!r.entry)return Tu(r,r.purge);let{author:t,content:n}=r.entry,{people:s,checks:o}=e;if(n.kind==="Seal"){if(e.serverOf(r.header.tenure)===n.server)return Co("event",r,B("p","",o.server(n.server)," t\
ook a new key for this group"));let l=[` Tenure ${r.header.tenure} sealed this stream. It goes on under `,o.server(n.server)];return Co("seal",r,B("p","",B("strong","","Handoff."),...l))}if(n.kind!=="\
Message")return Co("event",r,B("p","",...Rb(n,s.label(t),e)));let i=/^text\//i.test(n.content_type)?B("p","text",_o(new TextDecoder().decode(n.body))):B("p","opaque",`${Ze(n.body.length,"byte")} of `,
xe(n.content_type));i.dir="auto";let{signer:a}=r.entry.annex,c=s.keyTag(t,a.kind==="Certified"?a.value.number:0,"earlier key"),f=Co("message",r,s.avatar(t),B("div","author",s.label(t),c),i);if(t===e.me){
let l=Ke("link retract",()=>e.retract(r),"Retract");f.append(l),f.tabIndex=-1}return f}function _0(r,{entry:e,header:t}){let n=JSON.stringify(r.entry?.annex.signer)===JSON.stringify(e?.annex.signer);return r.
entry?.author===e?.author&&n&&t.time-r.header.time<Sb}function Rb(r,e,{people:t,checks:n}){switch(r.kind){case"Create":return[e," created ",xe(r.name)];case"Join":return[e," joined"];case"Add":return[
e," added ",t.label(r.user)];case"Offer":return[e," offered a place to ",t.label(r.user)];case"Accept":return[e," joined"];case"Decline":return[e," declined a place"];case"Certify":return[t.label(r.user),
r.certificate.number?" replaced their key":" added a recovery key"];case"Upgrade":return["The server moved this stream to a newer format"];case"Close":return["The last member went, and the server clos\
ed this circle"];case"Leave":return[e," left"];case"Kick":return[e," removed ",t.label(r.user)];case"Ban":return[e," banned ",t.label(r.user)];case"Unban":return[e," lifted the ban on ",t.label(r.user)];case"\
SetRole":return[e," made ",t.label(r.user),` a ${r.role.toLowerCase()}`];case"SetName":return[e," changed their name"];case"SetHome":return[e," changed their home"];case"SetProfile":return[e," changed\
 their profile"];case"Set":return[e,...Ib(r.value)];case"Invite":return[e," made an invite"];case"Revoke":return[e," revoked an invite"];case"PauseInvite":return[e,r.is_paused?" paused an invite":" re\
sumed an invite"];case"RateInvite":return[e,` let an invite admit ${r.per_minute??"any number"} a minute`];case"Retract":return[e,` retracted #${r.position}`];case"Purge":return[e,` purged ${r.ranges.
map(({start:s,end:o})=>o>s+1n?`#${s} to #${o-1n}`:`#${s}`).join(", ")}`];case"PassOwnership":return[t.label(r.user)," is now the owner"];case"Removal":return[t.label(r.user)," is no longer in the grou\
p"];case"Expire":return[`Messages before #${r.before} expired`];case"Home":return["The addresses of the home ",n.server(r.home)," were noted"];case"Loss":return[`The server went on from a copy. Anythi\
ng from #${r.first_lost} until here is lost.`];case"Standby":return r.value?[n.server(r.value.server)," is now the standby. It keeps a copy of every circle."]:["The standby was dismissed"];case"Handof\
fAborted":return["A handoff to ",n.server(r.server)," was given up. That server may have read a copy."]}}function Tb({kind:r,value:e}){let t=e?"only moderators":"every member";switch(r){case"ReadOnly":
return` let ${t} post`;case"SlowS":return e?` made members wait ${Ze(e,"second")} between posts`:" turned slow mode off";case"NoCircles":return` let ${t} make circles`;case"Guarded":return` let ${e?"o\
nly the owner":"moderators"} set expiry and make large purges`;case"Heir":return e?" named the circle's heir":" named no heir";case"Closed":return e?" closed the group":" opened the group again"}}function Ib(r){
switch(r.kind){case"Name":return[" renamed this to ",xe(r.value)];case"Topic":return[" set the topic: ",xe(r.value)];case"History":return[r.value==="Full"?" opened history from here on to newcomers":"\
 closed history to newcomers"];case"RetentionS":return[r.value===null?" turned expiry off":` made messages expire after ${Ze(r.value,"second")}`];case"KeysOpen":return[` let ${r.value?"every member":"\
only moderators"} set application keys`];case"Rule":return[Tb(r.value)];case"Key":return[r.value?" set the key ":" removed the key ",xe(r.name)]}}var L0=1e3,Iu=50,_b=80,Uc=class{constructor(e,t,n,s){this.member=e;this.context=t;this.readBefore=n;this.onRead=s;this.end=e.floor,this.root.addEventListener("scroll",()=>this.isAtEnd&&this.noteEnd()),
new ResizeObserver(()=>this.isFollowing&&this.scrollToEnd()).observe(this.root)}member;context;readBefore;onRead;top=B("div","top");list=B("ol","");root=B("div","timeline",this.top,this.list);rows=[];end;endPx=0;purgesWhileLoading=null;unreadFrom=null;firstNew=null;get isAtEnd(){
return this.root.scrollHeight-this.root.scrollTop-this.root.clientHeight<_b}get isFollowing(){return!!this.root.hidden||this.isAtEnd||this.root.scrollTop>=this.endPx}noteEnd(){this.endPx=this.root.scrollTop;
let e=this.rows.at(-1);e&&!this.root.hidden&&this.unreadFrom===null&&this.onRead(e.commit)}textAt(e){let t=this.rows.find(({commit:n,shown:s})=>n.position===e&&s.className==="message");return(t&&sc(t.
commit)?.text)??null}jumpTo(e){let[t,n]=[e[0],e.at(-1)];if(!(!t||!n||e.length<Iu||!this.isFollowing||this.purgesWhileLoading)){if(t.position>this.end)for(let{shown:s}of this.rows.splice(0))s.remove();
this.append(e,n.position+1n)}}async showUnread(e){this.unreadFrom=e;let t=()=>this.rows[0]?.commit.position??0n;for(let o=-1n;t()>e&&t()!==o&&this.rows.length<L0;)o=t(),this.purgesWhileLoading||await this.
loadOlder(o);let n=({commit:o})=>o.position>=e&&o.header.class==="Message",s=this.rows.find(o=>n(o)&&o.commit.entry?.author!==this.context.me);if([this.firstNew,this.unreadFrom]=[s?.commit.position??null,
null],this.divide(0,this.rows.length),!s||this.root.hidden)return this.scrollToEnd();s.shown.scrollIntoView({block:"start"}),this.endPx=Number.POSITIVE_INFINITY,this.isAtEnd&&this.scrollToEnd()}append(e,t){
let n=e.filter(({position:a})=>a>=this.end);t>this.end&&(this.end=t);let s=this.isFollowing,o=this.rowsOf(n);this.list.append(...o.map(({shown:a})=>a)),this.rows.push(...o);let i=n.filter(({header:a})=>a.
class==="Purge");if(this.withhold(i),this.purgesWhileLoading?.push(...i),s&&!this.purgesWhileLoading)for(let{shown:a}of this.rows.splice(0,Math.max(0,this.rows.length-L0)))a.remove();this.divide(0,1),
this.divide(Math.max(this.rows.length-o.length,0),this.rows.length),this.drawTop(),s?this.scrollToEnd():this.endPx=Number.POSITIVE_INFINITY}keepOnly(e){let t=n=>e.has(n);this.end=e.keptBefore(this.end);
for(let{commit:n,shown:s}of this.rows)t(n.position)||s.remove();this.rows=this.rows.filter(({commit:n})=>t(n.position)),this.drawTop()}scrollToEnd(){this.root.hidden||(this.root.scrollTop=this.root.scrollHeight,
this.noteEnd())}rowsOf(e){return e.map(t=>({commit:t,shown:I0(t,this.context)}))}divide(e,t){this.rows.slice(e,t).forEach(({commit:n,shown:s},o)=>{let[i,a]=[this.rows[e+o-1],Ru(n)],c=!i||Ru(i.commit)!==
a;s.querySelector(".day")?.remove();let f=n.position===this.firstNew,l=[f&&"New",c&&a].filter(Boolean).join(" \xB7 ");l&&s.prepend(B("div",f?"day new":"day",l));let u=!c&&!f&&[i.shown,s].every(({className:h})=>h===
"message");s.toggleAttribute("data-continues",u&&_0(i.commit,n))})}withhold(e){if(e.length!==0)for(let[t,n]of this.rows.entries()){let s=n.shown.className==="message"&&e.find(i=>Da(i,n.commit));if(!s)
continue;let o=Tu(n.commit,s.position);n.shown.replaceWith(o),n.shown=o,this.divide(t,t+2)}}async loadOlder(e){let t=[];this.purgesWhileLoading=t,this.drawTop();let n=await this.readBefore(e).catch(i=>ot(
i)),s=this.root.scrollHeight-this.root.scrollTop,o=this.rowsOf(n??[]);this.list.prepend(...o.map(({shown:i})=>i)),this.rows.unshift(...o),this.divide(0,o.length+1),this.withhold(t),this.purgesWhileLoading=
null,this.drawTop(),this.root.scrollTop=this.root.scrollHeight-s,this.endPx=Number.POSITIVE_INFINITY}drawTop(){let{floor:e}=this.member,t=this.rows[0]?.commit.position??e,n=`${t} ${this.purgesWhileLoading!==
null}`;if(this.top.dataset.state===n)return;if(this.top.dataset.state=n,t>e){let i=Ke("older",()=>this.loadOlder(t),`Load older (${Ze(be(t)-be(e),"commit")} above your floor)`);i.disabled=this.purgesWhileLoading!==
null,this.top.replaceChildren(i);return}let s=be(e),o=s===0n?"This is the start of the stream.":`The ${Ze(s,"commit")} before it ${s===1n?"is":"are"} not yours to read.`;this.top.replaceChildren(B("p",
"floor",B("strong","",`Your floor is #${e}.`),` ${o}`))}};var Lb=20,Is=class r{constructor(e,t,n,s){this.client=e;this.homeUrl=t;this.shown=s;r.current?.closed.abort(),r.current?.inbox?.close(),r.current=this;for(let{id:o,name:i}of fn().filter(({id:a,end:c})=>!c&&
a!==s?.group.id)){let a=B("a","",B("span","unseen","Return to "),xe(i));this.links.set(o,Object.assign(a,{href:`#${o}`}))}n.replaceChildren(...[...this.links.values()].map(o=>B("li","",o)))}client;homeUrl;shown;static current;closed=new AbortController;links=new Map;groups=[];inbox;async start(){
let t=(await Promise.allSettled([...this.links.keys()].map(s=>Cr.open(this.client,s)))).flatMap(s=>s.status==="fulfilled"?[s.value.keep()]:[]);this.groups=[...this.shown?[this.shown.group]:[],...t.slice(
0,this.isMultiplexed?Lb:0)];let{signal:n}=this.closed;addEventListener("online",()=>this.restart(),{signal:n}),document.addEventListener("visibilitychange",()=>this.restart(),{signal:n}),n.aborted||this.
restart()}markRead(e){this.shown&&this.inbox?.markRead(this.shown.group.id,e)}get isMultiplexed(){let t=performance.getEntries().some(({name:n,nextHopProtocol:s})=>n.startsWith(this.homeUrl)&&s==="htt\
p/1.1");return this.homeUrl.startsWith("https:")&&!t}async restart(){this.inbox?.sync().catch(()=>{}),this.inbox?.close(),this.inbox=document.hidden||this.groups.length===0?void 0:this.client.inbox(this.
groups);let[e,t]=[new Map,new Map];for await(let{group:n,stream:s,count:o}of this.inbox??[]){let i=(t.get(n)??0)-(e.get(s)??0)+(o??0);t.set(n,i),e.set(s,o??0);let a=this.links.get(n);a?wc(a,i):this.shown?.
setUnread(s,o??0)}}};var Bb=100,Dc=class{constructor(e,t,n,s){this.kept=e;this.checks=s;let[{group:o},i]=[e,t.keyring.public];this.group=o,this.people=new Nc(o,c=>this.notices.show(c,this.people.label(c)," has replaced th\
eir key.")),this.actions=new Rc(o,c=>this.select(c)),this.selected=o.id,this.context={me:i,checks:s,people:this.people,serverOf:c=>o.chain?.tenures[c]?.server,retract:c=>this.pending.retract(c)},this.
composer=new Tc(o.id,(c,f)=>this.send(c,f)),this.liveness=new Ic(s,()=>n.register(t)),this.pending=new Cc(o.outbox,{stream:c=>{let f=this.streams.get(c);return f&&{name:f.state.settings.name,timeline:f.
timeline}},setAwaited:c=>this.liveness.setAwaited(c)});let a=(c,f)=>{this.counts.set(c,f),this.draw(c)};this.unread=new Is(t,n.home.web,J("others"),{group:o,setUnread:a})}kept;checks;streams=new Map;people;notices=new Lc;group;context;actions;composer;pending;unread;counts=new Map;lastRead;liveness;selected;verifiedCommits=0;isBanned=!1;caughtUp=!1;async follow(e){
J("hall").hidden=!1;let{open:t}=this.kept;e.snapshot.streams.some(({state:o})=>o.head.stream===t)&&this.select(t),this.composer.focus(),e.snapshot.refusals.some(o=>o&&o!=="AlreadyMember")&&this.notices.
show("invite","Part of this invite is no longer good.");let n=new Bc(this.group,this.people),s=new _c(this.group,()=>this.kept.save());J("notice").after(n.root,s.root),this.liveness.watch(e),await this.
unread.start(),document.addEventListener("visibilitychange",()=>{this.drawTitle(),!document.hidden&&this.streams.get(this.selected)?.timeline.isFollowing&&this.showUnread()});try{for await(let o of e)
this.handle(o),this.liveness.handle(o),this.pending.saw("commits"in o?o.commits:[]),n.handle(o),o.kind==="Lost"&&s.draw(),this.kept.name=this.streams.get(this.group.id)?.state.settings.name??this.kept.
name,this.kept.saveSoon(),await yc()}finally{this.liveness.end()}this.composer.close(),n.root.remove(),await this.kept.setEnd(this.isBanned?"banned":"out"),this.notices.show(this.group.id,this.isBanned?
"You have been banned from this group.":"You are no longer a member of this group.")}handle(e){let{checks:t,group:n}=this;switch(e.kind){case"Snapshot":n.chain&&t.showChain(n.chain,n),t.showSnapshot(e.
snapshot);for(let s of e.snapshot.streams)this.open(s);for(let s of this.streams.keys())this.draw(s);for(let s of e.snapshot.disputed)this.notices.show(s,"A circle is left out: a former server showed \
you another history of it.");break;case"Commits":this.add(e),this.draw(e.stream);break;case"CaughtUp":if(this.caughtUp)break;this.caughtUp=!0,this.showUnread(),this.pending.start();break;case"Newest":
this.streams.get(e.stream)?.timeline.jumpTo(e.commits);break;case"StreamRemoved":this.close(e.stream);break;case"Handoff":t.showChain(e.chain,n),this.notices.show("handoff",...M0(e.chain,t));break}}open({
state:e,member:t,numbering:n}){let s=e.head.stream,o={...t,floor:n.position(t.floor),joined:n.position(t.joined)},i=this.streams.get(s),a=i!==void 0&&i.numbering.parting(n)!==null;if(s===this.group.id&&
(this.people.holdTo(e.edits),a&&this.people.refresh(),this.people.setRow(this.context.me,t)),i?.timeline.member.joined===o.joined){this.setState(i,e),a&&i.timeline.keepOnly(n),this.streams.set(s,{...i,
numbering:n});return}i?.timeline.root.remove(),this.notices.drop(s),s===this.selected&&Hr();let c=async h=>{let{page:d}=await this.group.read(s,{kind:"MessagesBefore",start:0n,end:h,count:Bb});return this.
noteVerified(d),d.filter((m,g)=>g===0||!m.isSkippable)},f=new Uc(o,this.context,c,h=>this.markRead(h));f.root.hidden=s!==this.selected,J("timelines").append(f.root);let l=new Hc(this.group,s,this.people,
()=>this.drawMembers()),u=i?.button??new Pc(s===this.group.id?"wide":"circle",()=>this.select(s));i||J("streams").append(u.root),this.streams.set(s,{timeline:f,roster:l,button:u,numbering:n,state:e}),
s===this.selected&&l.load(e),this.drawMembers()}close(e){let t=this.streams.get(e);t&&(t.timeline.root.remove(),t.button.root.remove(),this.streams.delete(e),this.notices.show(e,"You are no longer in ",
xe(t.state.settings.name),"."),this.drawMembers())}setState(e,t){let n=e.state.members!==t.members,s=e.state.settings.rules!==t.settings.rules;e.state=t,s&&this.drawActions(),n&&t.head.stream===this.selected&&
this.drawMembers(),[this.group.id,this.selected].includes(t.head.stream)&&e.roster.follow(t)}add({stream:e,state:t,end:n,...s}){let o=this.streams.get(e);if(!o)return;let i=[...s.commits,...s.notices].
sort((a,c)=>Number(a.index-c.index));if(this.setState(o,t),this.noteVerified(i),e===this.group.id){this.people.holdTo(t.edits),this.people.notePurges(i);let a=i.at(-1)?.entry?.content;this.isBanned=a?.
kind==="Ban"&&a.user===this.context.me}o.timeline.append(i,n),document.hidden&&this.caughtUp&&i.some(({header:a})=>a.class==="Message")&&this.drawTitle(!0)}drawTitle(e=document.hidden&&document.title.
startsWith("\u25CF")){let t=this.streams.get(this.selected)?.state.settings.name;t!==void 0&&(document.title=`${e?"\u25CF ":""}${t} \xB7 Guildhall`)}showUnread(){let e=this.streams.get(this.selected)?.
timeline,t=this.group.markers.find(({stream:n})=>this.selected.startsWith(n))?.next??0n;e?.showUnread(t>e.member.joined?t:e.member.joined+1n)}markRead(e){!this.caughtUp||document.hidden||e===this.lastRead||
(this.lastRead=e,this.unread.markRead(e),this.kept.saveSoon())}noteVerified(e){this.verifiedCommits+=e.length,this.checks.set("history","passed",`${Ze(this.verifiedCommits,"commit")} and their authors`)}select(e){
this.selected=e,this.kept.setOpen(e),this.liveness.isFollowing&&Hr(),this.composer.show(e);for(let[n,{timeline:s}]of this.streams)s.root.hidden=n!==e;let t=this.streams.get(e);this.showUnread(),t?.roster.
load(t.state),this.drawMembers();for(let n of this.streams.keys())this.draw(n)}drawMembers(){let e=this.streams.get(this.selected);J("members").replaceChildren(...e?.roster.rows(e.state.members)??[]),
this.people.draw(),this.drawActions()}drawActions(){let e=t=>{let n=this.streams.get(t);return n&&{id:t,settings:n.state.settings,role:n.roster.roleOf(this.context.me)??n.timeline.member.role}};this.actions.
draw(e(this.group.id),e(this.selected))}draw(e){let t=this.streams.get(e);if(!t)return;let{state:n}=t,o=e===this.selected&&this.lastRead?.stream===e&&t.timeline.isFollowing?0:this.counts.get(e)??0;if(t.
button.draw(n.settings.name,o,e===this.selected),e===this.selected){let{name:i,topic:a}=n.settings;this.drawTitle(),J("title").replaceChildren(xe(i)),J("topic").replaceChildren(...a?[xe(a)]:[]),J("sub\
title").replaceChildren(`${this.selected===this.group.id?"Group":"Circle"} of ${Ze(n.members,"member")}`,...a?[" \xB7 ",xe(a)]:[])}}send(e,t){if(!this.streams.get(e))throw new Z("NoAccess");this.liveness.
checkHistory(),this.pending.send(e,t)}};var Fc=class{constructor(e){this.account=e;J("restore").addEventListener("click",()=>this.restore()),this.remind()}account;remind(){let[e,t]=[sr().certificate!==null,Oc()!==void 0],n=e?"Clearing this \
browser's data would lose your groups.":"You have no recovery phrase. A lost key is lost for good, and a thief could lock you out.",s=Ke("link",()=>this.open(),e?"Save your recovery phrase":"Add a rec\
overy phrase");J("reminder").replaceChildren(...e&&!t?[]:[Ms(n," ",s)])}open(){let e=Oc();e?this.showWords(e):sr().certificate?this.replace():this.add()}add(){_t("Add a recovery phrase",["Twelve words\
 will bring you back to your groups on any device, and shut a stolen one out."],"Make the phrase",async()=>{await this.account.addPhrase().finally(()=>this.remind()),this.open()})}showWords(e){let t=B(
"ol","",...e.split(" ").map(s=>B("li","",s)));t.translate=!1;let n=`Write these words down in their order, with ${location.host}. Whoever has them is you.`;_t("Your recovery phrase",[n,t],"I have writ\
ten them down",async()=>this.confirm())}confirm(){let t=["Type the words from your copy. This browser then forgets them.",Ke("link",()=>this.open(),"Show the words again")];this.show("Check your copy",
t,"Check",async n=>{await this.account.confirmSaved(n)})}replace(){let e="If a device of yours is lost or stolen, this shuts every other device out of your groups, and ends your invites.",t=Ke("link",
()=>this.restore(),"Replaced it on another device? Restore this one");this.show("Replace your key",[e,t],"Replace my key",async n=>{await this.account.replaceKey(n),location.reload()})}restore(){let e=`\
If ${location.host} is your home, the phrase brings back your key and your groups.`;this.show("Restore from your phrase",[e],"Restore",async t=>{await this.account.restore(t),location.reload()})}show(e,t,n,s){
let o={rows:3,required:!0,spellcheck:!1,autocomplete:"off",autocapitalize:"off"},i=Object.assign(B("textarea",""),o);_t(e,[...t,Ur("Recovery phrase",i)],n,()=>s(i.value).finally(()=>this.remind()))}};function _u(r,e,t){let[n,s]=[sr().public,Bo()||"You"],o=B("strong","",xe(s));o.dataset.key=n;let i=B("small","",Br(n)," on ",xe(r.name));J("me").replaceChildren(gc(n,s),B("span","",o,i)),J("me").hidden=
!1,J("me").onclick=()=>{if(!t)return e.open();let a=Os(Object.assign(B("input",""),{value:o.textContent})),c=[Ur("Your name in this group",a),Ke("link",()=>e.open(),"Your key")];_t("Your account",c,"S\
ave",async()=>{a.value.trim()!==o.textContent&&await t.setName(a.value.trim()),kc(a.value.trim()),o.replaceChildren(xe(a.value.trim()))})}}var B0={mode:"Messages",screen:Iu,newestFirst:!0},xr=new xc;async function Cb(){let r=await fetch("v1/server").catch(()=>null);if(r?.status===404)throw new Error("this copy of the page names no home: \
it lacks the file v1/server");let e=r?.ok&&await r.json().catch(()=>null);if(!e)throw new ie([]);return{...e,web:e.web??new URL(".",location.href).href}}async function N0(r,e,t,n){let s=r.client(Bo()),
o=await Cr.open(s,t,n),{group:i}=o;i.clearCursors(),xr.set("invite","passed",Br(t),n?" from your invite":" from your last visit");let a=async()=>(xr.set("chain","running","Asking your home"),await r.registerUnlessSilent(
s).catch(async f=>{if(!Ou(f)||!await Nb(r,s))throw f}),xr.set("snapshot","running",n?"Joining":"Resuming"),(n?i.join(n,B0):i.resume(B0)).finally(()=>i.chain&&xr.showChain(i.chain,i)));try{let c=await $t(
a,f=>ot(f instanceof At?f:"this group cannot be reached. The page keeps trying"));Hr(),v0(),o.name=c.snapshot.streams[0]?.state.settings.name,await o.setEnd(null),r.list(s,i).catch(()=>{}),history.replaceState(
null,"",`#${t}`),J("welcome").hidden=!0,_u(r.home,e,i),await new Dc(o,s,r,xr).follow(c)}catch(c){throw c instanceof Be&&await o.save(),n||!(c instanceof Z&&c.refusal==="NoAccess")?c:o.end==="banned"?new Z(
"Banned"):(await o.setEnd("out"),c)}}function Nb(r,e){let t=Object.assign(B("input",""),{required:!0,autocomplete:"off",autocapitalize:"off",spellcheck:!1}),n=B("div","",xe(r.home.name)," takes new us\
ers only with a token from its operator.");return _t("You need a token",[n,Ur("Registration token",t)],"Register",()=>r.register(e,t.value.trim()))}function H0(r){xr.failRunning(),J("hall").hidden||xr.
set("tail","failed","Stopped"),ot(r)}function C0(r,e,t){let n=J("invite"),s=Os(J("name")),o=J("join-button");J("welcome").hidden=!1,s.value=Bo();let i=fn().filter(({end:f})=>!f);new Is(r.client(),r.home.
web,J("groups")).start(),i.length>0&&(J("greeting").textContent="Welcome back"),J("join").addEventListener("submit",async f=>{f.preventDefault(),Hr(),o.disabled=!0;try{let l=Jr(n.value);kc(s.value.trim()),
await N0(r,e,l.group,l)}catch(l){J("invite-field").hidden=!1,H0(l)}o.disabled=!1});let a=()=>{s.disabled=i.some(({id:f})=>f===Hb(n.value)),J("name-field").hidden=s.disabled};if(n.addEventListener("inp\
ut",a),!t)return;if(/^[0-9a-f]{64}$/.test(t))throw new Error("this browser does not know that group. Restore from your phrase, or join by an invite");xr.set("invite","running");let c=Jr(t);xr.set("inv\
ite","passed",Br(c.group)," from your invite"),n.value=t,a(),J("invite-field").hidden=!0,J("greeting").textContent=s.disabled?"You are in this group already":"You are invited",(s.disabled?o:s).focus()}
function Hb(r){try{return Jr(r).group}catch{return null}}function Pb(){return location.hash.slice(1).replace(/%([0-9a-f]{2})/gi,(r,e)=>String.fromCharCode(Number.parseInt(e,16)))}async function Ub(){if(top!==
self)throw new Error("this page does not run inside another");addEventListener("hashchange",()=>location.reload()),addEventListener("unhandledrejection",({reason:n})=>ot(n)),l0();let r=new Ac(await $t(
Cb,()=>ot("this site cannot be reached. The page keeps trying")));Hr();let[e,t]=[new Fc(r),Pb()];if(_u(r.home,e),!vc(t))return C0(r,e,t);try{await N0(r,e,t,null)}catch(n){if(!(n instanceof Z&&J("hall").
hidden))throw n;xr.set("snapshot","waiting","Refused"),ot(n),C0(r,e,"")}}Ub().catch(H0);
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
